//! The table of built-in functions and operators.
//!
//! An overload is one entry: its signature and its implementation. Plans serialize the signature,
//! so stored views survive changes to the order of the tables. [`stored`] says how one may change.

pub(crate) mod arithmetic;
pub(crate) mod array;
pub(crate) mod datetime;
mod extract;
mod formatting;
mod identifier;
pub(crate) mod json;
pub(crate) mod json_conversion;
mod jsonb;
mod math;
pub(crate) mod pattern;
pub(crate) mod regex;
mod stored;
mod string;
mod string_format;
mod system;
pub(crate) mod transcendental;

use std::collections::HashMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tidemark_repr::limits::check_value_depth;
pub(crate) use tidemark_repr::limits::check_value_size;
use tidemark_repr::memory::check_growth;
use tidemark_repr::work::charge_work;
use tidemark_repr::{
    Arena, Datum, Interval, Numeric, RowPacker, RowRef, ScalarType, SqlError, SqlResult, SqlState, TimeZone,
};

use crate::cost::{CALL_WORK, charge_bytes, charge_call};
use crate::function::report_bad_arguments;
use crate::overload::{Declared, Signature};

pub use string::quote_identifier;

fn list_definitions() -> impl Iterator<Item = &'static Definition> {
    const TABLES: &[&[Definition]] = &[
        array::TABLE,
        datetime::TABLE,
        extract::TABLE,
        formatting::TABLE,
        identifier::TABLE,
        jsonb::TABLE,
        math::TABLE,
        pattern::TABLE,
        string::TABLE,
        string_format::TABLE,
        system::TABLE,
    ];
    [arithmetic::TABLES, json::TABLES, TABLES].into_iter().flatten().copied().flatten()
}

type Implementation = for<'a, 's> fn(&Call<'a, 's>) -> SqlResult<Datum<'a>>;

/// One overload.
pub(crate) struct Definition {
    declaration: &'static str,
    implementation: Implementation,
    is_strict: bool,
    is_volatile: bool,
}

/// Defines an overload whose result is NULL if any argument is NULL.
const fn define(declaration: &'static str, implementation: Implementation) -> Definition {
    Definition { declaration, implementation, is_strict: true, is_volatile: false }
}

/// Defines an overload whose implementation also receives NULL arguments.
const fn define_nullable(declaration: &'static str, implementation: Implementation) -> Definition {
    Definition { is_strict: false, ..define(declaration, implementation) }
}

/// Defines an overload that is never folded and that views cannot use.
const fn define_volatile(declaration: &'static str, implementation: Implementation) -> Definition {
    Definition { is_volatile: true, ..define(declaration, implementation) }
}

type Overloads = Vec<(Signature, &'static Definition)>;

static OVERLOADS_BY_NAME: LazyLock<HashMap<&'static str, Overloads>> = LazyLock::new(|| {
    let mut overloads = HashMap::<_, Overloads>::new();
    for definition in list_definitions() {
        let signature = Signature::parse(definition.declaration);
        overloads.entry(signature.name).or_default().push((signature, definition));
    }
    overloads
});

pub(crate) fn list_overloads(name: &str) -> impl Iterator<Item = (&'static Signature, &'static Definition)> + use<> {
    let overloads = OVERLOADS_BY_NAME.get(name).into_iter().flatten();
    overloads.map(|(signature, definition)| (signature, *definition))
}

/// Returns the signature of every scalar function and operator, such as `abs(int4) -> int4`.
pub fn list_signatures() -> impl Iterator<Item = &'static str> {
    list_definitions().map(|definition| definition.declaration)
}

/// An overload together with the time zone in which it was resolved.
#[derive(Clone)]
pub struct Builtin {
    definition: &'static Definition,
    /// Empty unless the signature is polymorphic.
    pub(crate) argument_types: Box<[ScalarType]>,
    pub(crate) zone: TimeZone,
}

fn strip_parameters(declaration: &str) -> &str {
    declaration.split_once('(').map_or(declaration, |(name, _)| name)
}

impl Builtin {
    pub(crate) fn new(definition: &'static Definition, argument_types: &[ScalarType], zone: TimeZone) -> Self {
        Self { definition, argument_types: argument_types.into(), zone }
    }

    /// Returns the function name or the operator symbol.
    pub fn get_name(&self) -> &'static str {
        strip_parameters(self.definition.declaration)
    }

    /// Returns the types of the arguments. They have no particular order, and can repeat.
    pub fn list_argument_types(&self) -> Vec<ScalarType> {
        let signatures =
            list_overloads(self.get_name()).filter(|(_, other)| other.declaration == self.get_declaration());
        let exact_types =
            signatures.flat_map(|(signature, _)| &signature.parameters).filter_map(|declared| match declared {
                Declared::Exact(scalar_type) => Some(scalar_type),
                _ => None,
            });
        exact_types.chain(&self.argument_types).copied().collect()
    }

    /// Discards the types of polymorphic arguments. The result is only for comparisons, and must not be evaluated.
    pub fn clear_argument_types(&mut self) {
        self.argument_types = Box::default();
    }

    /// Returns the signature of the overload, such as `abs(int4) -> int4`.
    pub fn get_declaration(&self) -> &'static str {
        self.definition.declaration
    }

    pub(crate) fn is_strict(&self) -> bool {
        self.definition.is_strict
    }

    pub(crate) fn is_volatile(&self) -> bool {
        self.definition.is_volatile
    }

    #[inline]
    pub(crate) fn apply<'a>(&self, arguments: &[Datum<'a>], arena: &'a Arena) -> SqlResult<Datum<'a>> {
        if self.is_strict() && arguments.iter().any(Datum::is_null) {
            return Ok(Datum::Null);
        }
        charge_call(arguments);
        arena.check_row_bytes()?;
        (self.definition.implementation)(&Call {
            arguments,
            argument_types: &self.argument_types,
            arena,
            zone: self.zone,
        })
    }

    fn get_identity(&self) -> (&'static str, &[ScalarType], TimeZone) {
        (self.definition.declaration, &self.argument_types, self.zone)
    }
}

impl PartialEq for Builtin {
    fn eq(&self, other: &Self) -> bool {
        self.get_identity() == other.get_identity()
    }
}

impl Eq for Builtin {}

impl Hash for Builtin {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.get_identity().hash(state);
    }
}

impl fmt::Debug for Builtin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.definition.declaration)
    }
}

impl Serialize for Builtin {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.get_identity().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Builtin {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (declaration, argument_types, zone) = <(String, Box<[ScalarType]>, TimeZone)>::deserialize(deserializer)?;
        stored::load_builtin(&declaration, &argument_types, zone)
            .ok_or_else(|| de::Error::custom(format!("unknown function {declaration}")))
    }
}

/// The inputs of one call of an implementation.
pub(crate) struct Call<'a, 's> {
    pub arguments: &'s [Datum<'a>],
    pub argument_types: &'s [ScalarType],
    pub arena: &'a Arena,
    pub zone: TimeZone,
}

macro_rules! define_accessors {
    ($($name:ident -> $result:ty: $($variant:ident)|+;)*) => {$(
        #[inline]
        pub fn $name(&self, index: usize) -> SqlResult<$result> {
            match self.arguments.get(index) {
                Some($(Datum::$variant(value))|+) => Ok(*value),
                _ => Err(report_bad_arguments(&stringify!($name), self.arguments)),
            }
        }
    )*};
}

impl<'a> Call<'a, '_> {
    define_accessors! {
        get_int -> i64: Int;
        get_float -> f64: Float;
        get_numeric -> Numeric<'a>: Numeric;
        get_padded_text -> &'a str: Text | PaddedText;
        get_date -> i32: Date;
        get_microseconds -> i64: Time | Timestamp | TimestampTz;
        get_interval -> Interval: Interval;
        get_json -> &'a str: Json | Jsonb;
        get_bytes -> &'a [u8]: Bytes;
        get_array -> &'a RowRef: Array;
    }

    #[inline]
    pub fn get_text(&self, index: usize) -> SqlResult<&'a str> {
        self.get_datum(index).as_text().ok_or_else(|| report_bad_arguments(&"get_text", self.arguments))
    }

    /// Returns the document at `index` in normalized form.
    #[inline]
    pub fn get_jsonb(&self, index: usize) -> SqlResult<&'a str> {
        match self.get_datum(index) {
            Datum::Json(text) => Ok(self.arena.store_text(&tidemark_repr::jsonb::normalize(text)?)),
            _ => self.get_json(index),
        }
    }

    /// Returns the argument at `index`, or NULL if the call has fewer arguments.
    pub fn get_datum(&self, index: usize) -> Datum<'a> {
        self.arguments.get(index).copied().unwrap_or_default()
    }

    /// Returns the optional text argument at `index`, or `default`.
    pub fn get_text_or(&self, index: usize, default: &'a str) -> &'a str {
        self.get_datum(index).as_text().unwrap_or(default)
    }

    /// Returns the optional integer argument at `index`, or `default`.
    pub fn get_int_or(&self, index: usize, default: i64) -> i64 {
        self.get_datum(index).as_int().unwrap_or(default)
    }

    /// Returns the type of the argument at `index` of a polymorphic function.
    pub fn get_type(&self, index: usize) -> ScalarType {
        self.argument_types.get(index).copied().unwrap_or(ScalarType::Unknown)
    }

    /// Returns the zone in which the argument at `index` has its calendar fields.
    pub fn get_zone_of(&self, index: usize) -> TimeZone {
        if matches!(self.get_datum(index), Datum::TimestampTz(_)) { self.zone } else { TimeZone::UTC }
    }

    /// Joins `parts` into a result in the arena, and stops as soon as it is too large.
    pub fn join_texts(&self, parts: impl Iterator<Item = impl AsRef<str>>, separator: &str) -> SqlResult<Datum<'a>> {
        self.try_join_texts(parts.map(Ok), separator)
    }

    /// Like [`Self::join_texts`], for parts that can fail.
    pub fn try_join_texts(
        &self,
        parts: impl Iterator<Item = SqlResult<impl AsRef<str>>>,
        separator: &str,
    ) -> SqlResult<Datum<'a>> {
        let mut result = String::new();
        for (index, part) in parts.enumerate() {
            charge_work(CALL_WORK);
            charge_bytes(separator.len());
            let part = part?;
            check_growth(separator.len() + part.as_ref().len());
            result.extend([if index == 0 { "" } else { separator }, part.as_ref()]);
            check_value_size(result.len())?;
        }
        self.store_text(&result)
    }

    /// Copies a result into the arena.
    pub fn store_text(&self, text: &str) -> SqlResult<Datum<'a>> {
        check_value_size(text.len())?;
        charge_bytes(text.len());
        Ok(Datum::Text(self.arena.store_text(text)))
    }
}

/// Builds an array or a record in `arena`, and stops as soon as it is too large.
pub(crate) fn build_array<'a, 'e>(
    elements: impl IntoIterator<Item = Datum<'e>>,
    arena: &'a Arena,
) -> SqlResult<Datum<'a>> {
    try_build_array(elements.into_iter().map(Ok), arena)
}

/// Like [`build_array`], for elements that can fail.
pub(crate) fn try_build_array<'a, 'e>(
    elements: impl Iterator<Item = SqlResult<Datum<'e>>>,
    arena: &'a Arena,
) -> SqlResult<Datum<'a>> {
    let mut packer = RowPacker::new();
    for element in elements {
        packer.push(element?);
        check_value_size(packer.as_row().as_bytes().len())?;
    }
    charge_bytes(packer.as_row().as_bytes().len());
    check_value_depth(packer.as_row())?;
    Ok(Datum::Array(arena.store_row(packer.as_row())))
}

pub(crate) fn report_invalid_parameter(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
