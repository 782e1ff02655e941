//! Resolves a value of `regclass` or a similar type that arrives as data.

use tidemark_catalog::Catalog;
use tidemark_repr::{ScalarType, SqlError, SqlResult};

use crate::definition::{list_integers, quote_string};
use crate::{BindContext, Plan, bind, parse};

/// Returns the object identifier that a literal of `scalar_type` with the value `name` has in `context`.
pub fn resolve_object_name(
    catalog: &Catalog,
    context: &BindContext,
    name: &str,
    scalar_type: ScalarType,
) -> SqlResult<i64> {
    let statements = parse(&format!("SELECT {}::{scalar_type}::oid", quote_string(name)))?;
    let mut oids = Vec::new();
    if let Plan::Select(select) = bind(catalog, context, &statements[0], &[])?.plan {
        select.relation.visit(&mut |operator| oids.extend(operator.list_scalars().into_iter().flat_map(list_integers)));
    }
    match oids[..] {
        [oid] => Ok(oid),
        _ => Err(SqlError::internal(format!("the {scalar_type} literal \"{name}\" has the constants {oids:?}"))),
    }
}
