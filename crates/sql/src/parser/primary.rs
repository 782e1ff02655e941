//! Literals, names, function calls and the expressions that keywords introduce.

use tidemark_expr::{FrameBound, WindowFrame};
use tidemark_repr::{ScalarType, SqlError, SqlResult, SqlState};

use super::Reference;
use super::expression::Precedence;
use super::{Parser, TokenKind, build_object_name, keywords};
use crate::ast::{Expr, FunctionCall, WindowSpec};

impl Parser<'_> {
    pub(super) fn parse_primary(&mut self) -> SqlResult<Expr> {
        let token = self.get_token(0);
        match token.kind {
            TokenKind::Number => Ok(Expr::Number(self.advance().to_owned())),
            TokenKind::String => self.parse_string().map(Expr::String),
            TokenKind::Parameter => {
                self.advance();
                Ok(Expr::Parameter(token.value as usize))
            }
            TokenKind::Word => self.parse_word(),
            TokenKind::QuotedIdentifier => self.parse_name(),
            _ if self.peek() == "(" => self.parse_parenthesized_expression(),
            _ => Err(self.build_syntax_error()),
        }
    }

    fn parse_parenthesized_expression(&mut self) -> SqlResult<Expr> {
        if self.is_at_query(1) {
            return self.parse_subquery().map(Expr::Subquery);
        }
        let mut list = self.parse_parenthesized_list(Self::parse_expression)?;
        let operand = if list.len() == 1 { list.swap_remove(0) } else { Expr::Row(list) };
        if !self.accept(".") {
            return Ok(operand);
        }
        if self.peek() == "*" {
            return Err(SqlError::unsupported("(expression).*"));
        }
        Ok(Expr::Field { operand: Box::new(operand), name: self.parse_label()? })
    }

    fn parse_word(&mut self) -> SqlResult<Expr> {
        let has_parenthesis = self.peek_at(1) == "(";
        let word = self.advance();
        match word {
            "null" => Ok(Expr::Null),
            "true" | "false" => Ok(Expr::Bool(word == "true")),
            "default" => Ok(Expr::Default),
            "case" => self.parse_case(),
            "cast" => self.parse_parenthesized(Self::parse_cast),
            "array" if has_parenthesis => self.parse_subquery().map(Expr::ArraySubquery),
            "array" => self.parse_delimited_expressions("[", "]").map(Expr::Array),
            "row" if has_parenthesis => self.parse_delimited_expressions("(", ")").map(Expr::Row),
            "exists" if has_parenthesis => self.parse_subquery().map(Expr::Exists),
            "extract" if has_parenthesis => self.parse_parenthesized(Self::parse_extract),
            "position" if has_parenthesis => self.parse_parenthesized(Self::parse_position),
            "substring" if has_parenthesis => self.parse_parenthesized(Self::parse_substring),
            "overlay" if has_parenthesis => self.parse_parenthesized(Self::parse_overlay),
            "trim" if has_parenthesis => self.parse_parenthesized(Self::parse_trim),
            "current_date" | "current_time" | "current_timestamp" | "localtime" | "localtimestamp" | "current_user"
            | "current_role" | "session_user" | "user" | "current_catalog" | "current_schema"
                if !has_parenthesis =>
            {
                Ok(Expr::new_call(word, Vec::new()))
            }
            "current_timestamp" | "localtimestamp" => Err(SqlError::unsupported(format_args!("{word}(precision)"))),
            _ => {
                self.index -= 1;
                if keywords::is_reserved(word) || (keywords::is_function_only(word) && !has_parenthesis) {
                    Err(self.build_syntax_error())
                } else if self.is_at_typed_literal() {
                    self.parse_typed_literal()
                } else {
                    self.parse_name()
                }
            }
        }
    }

    fn parse_delimited_expressions(&mut self, open: &str, close: &str) -> SqlResult<Vec<Expr>> {
        self.expect(open)?;
        if self.peek() == "[" {
            return Err(SqlError::unsupported("a multidimensional array"));
        }
        let list = if self.peek() == close { Vec::new() } else { self.parse_list(Self::parse_expression)? };
        self.expect(close)?;
        Ok(list)
    }

    fn parse_typed_literal(&mut self) -> SqlResult<Expr> {
        let (declared_type, text) = (self.parse_element_type()?, self.parse_string()?);
        let target = match declared_type {
            ScalarType::Interval => self.parse_interval_qualifier()?,
            ScalarType::QualifiedInterval(_) => declared_type,
            _ => declared_type.without_modifier(),
        };
        Ok(Expr::Cast { operand: Box::new(Expr::String(text)), target })
    }

    /// Parses a column reference, `relation.*` or a function call.
    pub(super) fn parse_name(&mut self) -> SqlResult<Expr> {
        let (first_index, mut qualifiers) = (self.index, Vec::new());
        let mut name = self.parse_label()?;
        while self.accept(".") {
            qualifiers.push(name);
            if self.accept("*") {
                let relation = Some(build_object_name(qualifiers)?);
                self.record_reference(first_index, || Reference::Column(relation.clone(), None));
                return Ok(Expr::Wildcard(relation));
            }
            name = self.parse_label()?;
        }
        if self.peek() == "(" {
            return self.parse_call(qualifiers.last().map(String::as_str), name).map(Expr::Function);
        }
        let relation = if qualifiers.is_empty() { None } else { Some(build_object_name(qualifiers)?) };
        self.record_reference(first_index, || Reference::Column(relation.clone(), Some(name.clone())));
        Ok(Expr::Column { relation, name })
    }

    /// Parses the part of a function call after its name.
    pub(super) fn parse_call(&mut self, schema: Option<&str>, name: String) -> SqlResult<Box<FunctionCall>> {
        if let Some(schema) = schema.filter(|schema| !tidemark_catalog::SYSTEM_SCHEMAS.contains(schema)) {
            return Err(SqlError::new(
                SqlState::UNDEFINED_FUNCTION,
                format!("function {schema}.{name} does not exist"),
            ));
        }
        let mut call = Box::new(FunctionCall { name, ..FunctionCall::default() });
        self.expect("(")?;
        call.has_star = self.accept("*");
        if call.name == "make_interval" && !call.has_star {
            call.arguments = self.parse_interval_fields()?;
        } else if !call.has_star && self.peek() != ")" {
            call.is_distinct = !self.accept("all") && self.accept("distinct");
            call.arguments = self.parse_list(Self::parse_argument)?;
            call.order_by = self.parse_order_by()?;
        }
        self.expect(")")?;
        if self.accept_all(&["within", "group"]) {
            let mut items = self.parse_parenthesized(Self::parse_order_by)?;
            let item = items.pop().filter(|_| items.is_empty());
            call.within_group =
                Some(item.ok_or_else(|| SqlError::unsupported("WITHIN GROUP without exactly one sort key"))?);
        }
        if self.accept_all(&["filter", "(", "where"]) {
            call.filter = Some(self.parse_expression()?);
            self.expect(")")?;
        }
        if self.accept("over") {
            call.over = Some(match self.peek() {
                "(" => self.parse_window()?,
                _ => WindowSpec { base: Some(self.parse_identifier()?), ..WindowSpec::default() },
            });
        }
        Ok(call)
    }

    /// Parses the arguments of `make_interval`, the only function with named and optional parameters.
    fn parse_interval_fields(&mut self) -> SqlResult<Vec<Expr>> {
        const NAMES: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
        let (mut fields, mut positional_index) = (vec![None; NAMES.len()], 0);
        if self.peek() != ")" {
            self.parse_list(|parser| {
                let named_index = NAMES.iter().position(|name| parser.accept_all(&[name, "=>"]));
                let index = named_index.unwrap_or(positional_index);
                positional_index = if named_index.is_some() { NAMES.len() } else { index + 1 };
                let field =
                    fields.get_mut(index).filter(|field| field.is_none()).ok_or_else(|| parser.build_syntax_error())?;
                *field = Some(parser.parse_argument()?);
                Ok(())
            })?;
        }
        Ok(fields.into_iter().map(|field| field.unwrap_or_else(|| Expr::Number("0".to_owned()))).collect())
    }

    fn parse_argument(&mut self) -> SqlResult<Expr> {
        self.refuse_keywords("", &["variadic"])?;
        if matches!(self.peek_at(1), "=>" | ":") {
            return Err(SqlError::unsupported("a named function argument"));
        }
        self.parse_expression()
    }

    pub(super) fn parse_window(&mut self) -> SqlResult<WindowSpec> {
        self.expect("(")?;
        let has_base = self.is_at_identifier() && !matches!(self.peek(), "partition" | "rows" | "range" | "groups");
        let base = if has_base { Some(self.parse_identifier()?) } else { None };
        let partition_by = self.parse_list_after(&["partition", "by"], Self::parse_expression)?;
        let order_by = self.parse_order_by()?;
        let (has_frame, mut frame_offsets) = (matches!(self.peek(), "rows" | "range"), [None, None]);
        let frame = has_frame.then(|| self.parse_frame(&mut frame_offsets)).transpose()?;
        self.refuse_keywords("the window frame option", &["groups", "exclude"])?;
        self.expect(")")?;
        Ok(WindowSpec { base, partition_by, order_by, frame, frame_offsets })
    }

    fn parse_frame(&mut self, offsets: &mut [Option<Box<Expr>>; 2]) -> SqlResult<WindowFrame> {
        let is_rows = self.advance() == "rows";
        let current_row = if is_rows { FrameBound::Rows(0) } else { FrameBound::Peers };
        let has_end = self.accept("between");
        let start = self.parse_frame_bound(current_row, "preceding", &mut offsets[0])?;
        let mut end = current_row;
        if has_end {
            self.expect("and")?;
            end = self.parse_frame_bound(current_row, "following", &mut offsets[1])?;
        }
        if matches!((start, end), (FrameBound::Rows(first), FrameBound::Rows(last)) if first.signum() > last.signum()) {
            return Err(SqlError::new(SqlState::WINDOWING_ERROR, "the window frame ends before it starts"));
        }
        Ok(WindowFrame { start, end })
    }

    fn parse_frame_bound(
        &mut self,
        current_row: FrameBound,
        unbounded_direction: &str,
        offset: &mut Option<Box<Expr>>,
    ) -> SqlResult<FrameBound> {
        if self.accept("unbounded") {
            return self.expect(unbounded_direction).map(|()| FrameBound::Unbounded);
        }
        if self.accept_all(&["current", "row"]) {
            return Ok(current_row);
        }
        if current_row == FrameBound::Peers {
            return Err(SqlError::unsupported("a RANGE frame with an offset"));
        }
        let expression = self.parse_expression()?;
        let literal = if let Expr::Number(text) = &expression { text.parse::<i64>().ok() } else { None };
        let distance = literal.filter(|distance| *distance >= 0).unwrap_or_else(|| {
            *offset = Some(Box::new(expression));
            1
        });
        if self.accept("preceding") {
            return Ok(FrameBound::Rows(-distance));
        }
        self.expect("following").map(|()| FrameBound::Rows(distance))
    }

    fn parse_case(&mut self) -> SqlResult<Expr> {
        let operand = if self.peek() == "when" { None } else { Some(Box::new(self.parse_expression()?)) };
        let mut branches = Vec::new();
        while branches.is_empty() || self.peek() == "when" {
            self.expect("when")?;
            let condition = self.parse_expression()?;
            self.expect("then")?;
            branches.push((condition, self.parse_expression()?));
        }
        let otherwise = self.parse_after(&["else"], Self::parse_expression)?.map(Box::new);
        self.expect("end")?;
        Ok(Expr::Case { operand, branches, otherwise })
    }

    fn parse_cast(&mut self) -> SqlResult<Expr> {
        let operand = Box::new(self.parse_expression()?);
        self.expect("as")?;
        Ok(Expr::Cast { operand, target: self.parse_type()? })
    }

    fn parse_extract(&mut self) -> SqlResult<Expr> {
        let field = if self.peek_kind() == TokenKind::String { self.parse_string()? } else { self.parse_label()? };
        self.expect("from")?;
        Ok(Expr::new_call("extract", vec![Expr::String(field), self.parse_expression()?]))
    }

    fn parse_position(&mut self) -> SqlResult<Expr> {
        let substring = self.parse_operand(Precedence::Membership)?;
        self.expect("in")?;
        Ok(Expr::new_call("position", vec![self.parse_expression()?, substring]))
    }

    fn parse_substring(&mut self) -> SqlResult<Expr> {
        let mut arguments = self.parse_list(Self::parse_expression)?;
        if arguments.len() == 1 {
            let start = self.parse_after(&["from"], Self::parse_expression)?;
            let length = self.parse_after(&["for"], Self::parse_expression)?;
            arguments.extend(start.or_else(|| length.is_some().then(|| Expr::Number("1".to_owned()))));
            arguments.extend(length);
        }
        Ok(Expr::new_call("substring", arguments))
    }

    fn parse_overlay(&mut self) -> SqlResult<Expr> {
        let mut arguments = self.parse_list(Self::parse_expression)?;
        if let Some(replacement) = self.parse_after(&["placing"], Self::parse_expression)? {
            self.expect("from")?;
            arguments.extend([replacement, self.parse_expression()?]);
            arguments.extend(self.parse_after(&["for"], Self::parse_expression)?);
        }
        Ok(Expr::new_call("overlay", arguments))
    }

    fn parse_trim(&mut self) -> SqlResult<Expr> {
        let name = match self.peek() {
            "leading" => "ltrim",
            "trailing" => "rtrim",
            _ => "btrim",
        };
        self.accept_any(&["leading", "trailing", "both"]);
        let first = if self.peek() == "from" { Vec::new() } else { self.parse_list(Self::parse_expression)? };
        let mut arguments = self.parse_list_after(&["from"], Self::parse_expression)?;
        arguments.extend(first);
        Ok(Expr::new_call(name, arguments))
    }
}
