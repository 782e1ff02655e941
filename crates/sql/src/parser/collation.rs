//! `COLLATE` clauses. All accepted collations order text by its bytes, so the syntax tree omits them.
//!
//! In "C" and its equivalents only ASCII characters are letters. A clause is refused wherever that could matter.

use tidemark_repr::{SqlError, SqlResult};

use super::Parser;
use crate::ast::Expr;

const ASCII_COLLATIONS: [&str; 3] = ["C", "POSIX", "ucs_basic"];

/// The numbers of `COLLATE` clauses so far.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct CollationCounts {
    ascii: usize,
    default: usize,
}

/// Returns whether the result of the function or operator `name` can depend on which characters are letters.
pub(crate) fn is_locale_dependent(name: &str) -> bool {
    name.starts_with("regexp_")
        || is_case_conversion(name)
        || ["initcap", "~", "~*"].contains(&name.trim_start_matches('!'))
}

fn is_case_conversion(name: &str) -> bool {
    ["lower", "upper", "~~*", "!~~*"].contains(&name)
}

/// Only escapes, named classes and embedded options make a case-sensitive pattern depend on the locale.
pub(crate) fn is_plain_pattern(pattern: &str) -> bool {
    !["\\", "[:", "(?"].iter().any(|part| pattern.contains(part))
}

pub(super) fn build_collation_error(position: &str) -> SqlError {
    SqlError::unsupported(format_args!("COLLATE in {position}"))
        .with_hint("Remove the clause. The default collation also orders text by its bytes.")
}

impl Parser<'_> {
    /// Parses `COLLATE name`, and returns whether it is one of [`ASCII_COLLATIONS`].
    pub(super) fn parse_collation(&mut self) -> SqlResult<bool> {
        self.expect("collate")?;
        self.accept_all(&["pg_catalog", "."]);
        let name = self.parse_label()?;
        match name.as_str() {
            "default" => self.collation_counts.default += 1,
            name if ASCII_COLLATIONS.contains(&name) => self.collation_counts.ascii += 1,
            name => return Err(SqlError::unsupported(format_args!("collation \"{name}\""))),
        }
        Ok(name != "default")
    }

    /// Fails if a clause that followed `earlier_counts`, and so is inside `expression`, can change its result.
    pub(super) fn refuse_locale_dependence(&self, expression: &Expr, earlier_counts: CollationCounts) -> SqlResult<()> {
        let name = match expression {
            Expr::Binary { operator, right, .. }
                if matches!(operator.as_str(), "~" | "!~")
                    && matches!(&**right, Expr::String(pattern) if is_plain_pattern(pattern)) =>
            {
                return Ok(());
            }
            Expr::Function(call) => &call.name,
            Expr::Binary { operator, .. }
            | Expr::QuantifiedArray { operator, .. }
            | Expr::QuantifiedQuery { operator, .. } => operator,
            _ => return Ok(()),
        };
        // "default" would override the collation of a `name`, which the binder applies to case conversions.
        if self.collation_counts.ascii > earlier_counts.ascii && is_locale_dependent(name)
            || self.collation_counts.default > earlier_counts.default && is_case_conversion(name) && !self.is_stored
        {
            return Err(build_collation_error(&format!("an operand of {name}")));
        }
        Ok(())
    }

    /// Parses an expression that becomes a column, whose readers would inherit its collation.
    pub(super) fn parse_column_expression(&mut self) -> SqlResult<Expr> {
        let earlier_counts = self.collation_counts;
        let expression = self.parse_expression()?;
        let can_be_text = match &expression {
            Expr::Binary { operator, .. } => operator == "||",
            Expr::And(_)
            | Expr::Or(_)
            | Expr::Not(_)
            | Expr::Between { .. }
            | Expr::InList { .. }
            | Expr::Exists(_) => false,
            _ => true,
        };
        if can_be_text && self.is_in_relation && !self.is_stored && self.collation_counts.ascii > earlier_counts.ascii {
            return Err(build_collation_error("a column of a view or a subquery"));
        }
        Ok(expression)
    }

    /// Parses a sort key, whose collation no other expression inherits.
    pub(super) fn parse_sort_expression(&mut self) -> SqlResult<Expr> {
        let earlier_counts = self.collation_counts;
        let expression = self.parse_expression()?;
        let has_clause = std::mem::replace(&mut self.collation_counts, earlier_counts) != earlier_counts;
        Ok(match expression {
            Expr::Column { relation: None, name } if has_clause && !self.has_legacy_keys => Expr::CollatedColumn(name),
            other => other,
        })
    }
}
