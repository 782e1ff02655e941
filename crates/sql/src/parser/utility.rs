//! `COMMENT` and `LOCK`.

use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::Parser;
use crate::ast::{CommentTarget, Ddl, Expr};

impl Parser<'_> {
    pub(super) fn parse_comment(&mut self) -> SqlResult<Ddl> {
        self.expect("on")?;
        let target = match self.parse_item_type() {
            Some(item_type) => CommentTarget::Item(item_type, self.parse_object_name()?),
            None if self.accept("schema") => CommentTarget::Schema(self.parse_identifier()?),
            None if self.accept("column") => match self.parse_name()? {
                Expr::Column { relation: Some(relation), name } => CommentTarget::Column(relation, name),
                _ => return Err(SqlError::new(SqlState::SYNTAX_ERROR, "column name must be qualified")),
            },
            None => return Err(self.build_unsupported_error("COMMENT ON")),
        };
        self.expect("is")?;
        let comment = if self.accept("null") { String::new() } else { self.parse_string()? };
        Ok(Ddl::Comment(target, Some(comment).filter(|comment| !comment.is_empty())))
    }

    pub(super) fn parse_lock(&mut self) -> SqlResult<Ddl> {
        self.accept("table");
        let names = self.parse_list(Self::parse_object_name)?;
        if !self.accept_all(&["in", "access", "share", "mode"]) {
            return Err(SqlError::unsupported("LOCK in another mode than ACCESS SHARE"));
        }
        self.accept("nowait");
        Ok(Ddl::Lock(names))
    }
}
