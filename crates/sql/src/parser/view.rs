//! `CREATE VIEW` and `CREATE MATERIALIZED VIEW`.

use tidemark_catalog::{QualifiedName, ViewInput, check_partition_count};
use tidemark_repr::{SqlError, SqlResult, SqlState, TimeZone};

use super::Parser;
use crate::ast::{CreateView, Ddl, OptionValue, ViewOptions};

impl Parser<'_> {
    pub(super) fn parse_create_view(
        &mut self,
        is_materialized: bool,
        if_not_exists: bool,
        or_replace: bool,
    ) -> SqlResult<Ddl> {
        let (name, columns) = (self.parse_object_name()?, self.parse_optional_columns()?);
        let cluster =
            if is_materialized { self.parse_after(&["in", "cluster"], Self::parse_identifier)? } else { None };
        let mut options = ViewOptions::default();
        if self.accept("with") {
            self.parse_parenthesized_list(|parser| parser.parse_view_option(&mut options, is_materialized))?;
        }
        self.expect("as")?;
        let (query, query_sql) = self.parse_with_text(Self::parse_query)?;
        if is_materialized {
            self.parse_with_data()?;
        } else if self.accept("with") {
            return Err(self.build_unsupported_error("CREATE VIEW ... WITH"));
        }
        let (query, query_sql) = (*query, query_sql.to_owned());
        let view = CreateView {
            name,
            columns,
            is_materialized,
            if_not_exists,
            or_replace,
            cluster,
            options,
            query,
            query_sql,
        };
        Ok(Ddl::CreateView(Box::new(view)))
    }

    fn parse_view_option(&mut self, options: &mut ViewOptions, is_materialized: bool) -> SqlResult<()> {
        match self.peek() {
            "retain" if is_materialized => options.retain_history_ms = Some(self.parse_retain_history_option()?),
            "partitions" if is_materialized => options.partition_count = Some(self.parse_partitions_option()?),
            "security_barrier" if !is_materialized => {
                let name = self.advance();
                let value = self.parse_after(&["="], Self::parse_setting_value)?;
                options.is_security_barrier =
                    Some(value.map_or(Ok(true), |text| OptionValue::Text(text).to_bool(name))?);
            }
            "time" => {
                self.expect_all(&["time", "zone"])?;
                options.time_zone = Some(TimeZone::parse(&self.parse_string()?)?);
            }
            "input" => {
                self.expect("input")?;
                options.inputs.push(self.parse_view_input()?);
            }
            _ => return Err(self.build_unsupported_error("the option")),
        }
        Ok(())
    }

    /// Parses `PARTITIONS [=] n`.
    pub(super) fn parse_partitions_option(&mut self) -> SqlResult<u32> {
        self.expect("partitions")?;
        self.accept("=");
        self.parse_integer().and_then(check_partition_count)
    }

    /// Parses `schema.name ([column, ...])`.
    fn parse_view_input(&mut self) -> SqlResult<ViewInput> {
        let name = self.parse_object_name()?;
        let Some(schema) = name.schema else {
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, format!("INPUT \"{}\" requires a schema", name.name)));
        };
        let is_empty = self.accept_all(&["(", ")"]);
        let columns = if is_empty { Vec::new() } else { self.parse_parenthesized_list(Self::parse_identifier)? };
        Ok(ViewInput { name: QualifiedName { schema, item: name.name }, columns, is_read: true, item: None })
    }
}
