//! Queries and `FROM` clauses.

use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::Reference;
use super::expression::Precedence;
use super::{Parser, TokenKind};
use crate::ast::*;

/// Clauses around a parenthesized query belong to it, unless it has one of them already.
fn merge_nested_query(outer: &mut Query) {
    let QueryBody::Nested(inner) = &mut outer.body else { return };
    let list_clauses = |with: &With, order_by: &[OrderItem], limit: &Option<Expr>, offset: &Option<Expr>| {
        [!with.tables.is_empty(), !order_by.is_empty(), limit.is_some(), offset.is_some()]
    };
    let outer_clauses = list_clauses(&outer.with, &outer.order_by, &outer.limit, &outer.offset);
    let inner_clauses = list_clauses(&inner.with, &inner.order_by, &inner.limit, &inner.offset);
    if outer_clauses.into_iter().zip(inner_clauses).any(|(in_outer, in_inner)| in_outer && in_inner) {
        return;
    }
    if outer.with.tables.is_empty() {
        outer.with = std::mem::take(&mut inner.with);
    }
    outer.order_by.append(&mut inner.order_by);
    outer.limit = outer.limit.take().or(inner.limit.take());
    outer.offset = outer.offset.take().or(inner.offset.take());
    outer.body = std::mem::replace(&mut inner.body, QueryBody::Values(Vec::new()));
}

impl Parser<'_> {
    /// Returns whether a query starts at `distance`. It looks past parentheses, which distinguishes
    /// `(SELECT 1) UNION ...` from `(SELECT 1) + 1` and from `(SELECT 1) t JOIN ...`.
    pub(super) fn is_at_query(&self, mut distance: usize) -> bool {
        while self.peek_at(distance) == "(" {
            let Some(closing_distance) = (self.get_token(distance).value as usize).checked_sub(self.index) else {
                return false;
            };
            let follower = self.peek_at(closing_distance + 1);
            if !matches!(follower, ")" | "union" | "intersect" | "except" | "order" | "limit" | "offset" | "fetch") {
                return false;
            }
            distance += 1;
        }
        matches!(
            (self.peek_at(distance), self.peek_at(distance + 1)),
            ("select" | "with" | "table", _) | ("values", "(")
        )
    }

    pub(super) fn parse_subquery(&mut self) -> SqlResult<Box<Query>> {
        // A subquery counts twice, because binding it takes several times the stack of an operator.
        self.parse_nested(|parser| parser.parse_parenthesized(Self::parse_query))
    }

    pub(super) fn parse_query(&mut self) -> SqlResult<Box<Query>> {
        let was_in_relation = std::mem::replace(&mut self.is_in_relation, true);
        let query = self.parse_with().and_then(|with| self.parse_query_after_with(with));
        self.is_in_relation = was_in_relation;
        query
    }

    pub(super) fn parse_query_after_with(&mut self, with: With) -> SqlResult<Box<Query>> {
        let mut query = Box::new(Query { with, ..Query::new(self.parse_nested(Self::parse_union)?) });
        // The clauses that follow parentheses can read the `WITH` queries inside them.
        if let QueryBody::Nested(inner) = &mut query.body {
            self.toggle_reference_counting(&mut inner.with);
        }
        query.order_by = self.parse_order_by()?;
        self.parse_limits(&mut query)?;
        if let QueryBody::Nested(inner) = &mut query.body {
            self.toggle_reference_counting(&mut inner.with);
        }
        if self.peek() == "for" {
            return Err(SqlError::unsupported("a locking clause (FOR UPDATE or FOR SHARE)")
                .with_hint("Read-write transactions are serializable without locks."));
        }
        self.toggle_reference_counting(&mut query.with);
        self.remove_common_table_references(&query.with);
        merge_nested_query(&mut query);
        Ok(query)
    }

    /// Stops or resumes counting the references to the queries of `with`. While they are counted, `reference_count`
    /// instead holds the number of other uses of the name.
    fn toggle_reference_counting(&self, with: &mut With) {
        for table in &mut with.tables {
            table.reference_count = self.reference_counts[&table.alias.name] - table.reference_count;
        }
    }

    pub(super) fn parse_with(&mut self) -> SqlResult<With> {
        if !self.accept("with") {
            return Ok(With::default());
        }
        self.refuse_keywords("WITH", &["mutually"])?;
        let is_recursive = self.accept("recursive");
        Ok(With { is_recursive, tables: self.parse_list(|parser| parser.parse_common_table(is_recursive))? })
    }

    fn parse_common_table(&mut self, is_recursive: bool) -> SqlResult<CommonTable> {
        let alias = Alias { name: self.parse_identifier()?, columns: self.parse_optional_columns()? };
        self.expect("as")?;
        let is_materialized = self.accept("materialized");
        if !is_materialized {
            self.accept_all(&["not", "materialized"]);
        }
        if matches!(self.peek_at(1), "insert" | "update" | "delete") {
            return Err(SqlError::unsupported("a data-modifying statement in WITH"));
        }
        let start_scope = |parser: &mut Self| parser.record_reference(0, || Reference::CommonTable(alias.name.clone()));
        if is_recursive {
            start_scope(self);
        }
        let query = *self.parse_subquery()?;
        if !is_recursive {
            start_scope(self);
        }
        self.refuse_keywords("WITH ...", &["search", "cycle"])?;
        // `toggle_reference_counting` replaces this count with its increase.
        let reference_count = *self.reference_counts.entry(alias.name.clone()).or_default();
        Ok(CommonTable { alias, query, is_materialized, reference_count })
    }

    fn count_reference(&mut self, name: &crate::ast::ObjectName) {
        if let Some(count) = self.reference_counts.get_mut(&name.name).filter(|_| name.schema.is_none()) {
            *count += 1;
        }
    }

    fn parse_limits(&mut self, query: &mut Query) -> SqlResult<()> {
        loop {
            if query.limit.is_none() && self.accept("limit") {
                query.limit = Some(if self.accept("all") { Expr::Null } else { self.parse_expression()? });
            } else if query.offset.is_none() && self.accept("offset") {
                query.offset = Some(self.parse_expression()?);
                self.accept_any(&["row", "rows"]);
            } else if query.limit.is_none() && self.accept("fetch") {
                query.limit = Some(self.parse_fetch_count()?);
            } else {
                return Ok(());
            }
        }
    }

    fn parse_fetch_count(&mut self) -> SqlResult<Expr> {
        if !self.accept("first") {
            self.expect("next")?;
        }
        let count = match self.peek() {
            "row" | "rows" => Expr::Number("1".to_owned()),
            _ => self.parse_operand(Precedence::Sign)?,
        };
        if !self.accept("row") {
            self.expect("rows")?;
        }
        if self.is_at(&["with", "ties"]) {
            return Err(SqlError::unsupported("FETCH ... WITH TIES").with_hint("Filter on rank() instead."));
        }
        self.expect("only").map(|()| count)
    }

    pub(super) fn parse_order_by(&mut self) -> SqlResult<Vec<OrderItem>> {
        self.parse_list_after(&["order", "by"], |parser| {
            let expression = parser.parse_sort_expression()?;
            parser.refuse_keywords("ORDER BY ...", &["using"])?;
            let (descending, nulls_first) = parser.parse_direction();
            Ok(OrderItem { expression, descending, nulls_first })
        })
    }

    /// Parses `[ASC | DESC] [NULLS FIRST | LAST]` and returns whether the order descends and NULLs come first.
    pub(super) fn parse_direction(&mut self) -> (bool, bool) {
        let descending = !self.accept("asc") && self.accept("desc");
        let nulls_first = self.accept_all(&["nulls", "first"]) || (!self.accept_all(&["nulls", "last"]) && descending);
        (descending, nulls_first)
    }

    fn parse_union(&mut self) -> SqlResult<QueryBody> {
        let mut left = self.parse_intersection()?;
        loop {
            let operator = match self.peek() {
                "union" => SetOperator::Union,
                "except" => SetOperator::Except,
                _ => return Ok(left),
            };
            left = self.parse_set_operation(left, operator, Self::parse_intersection)?;
        }
    }

    fn parse_intersection(&mut self) -> SqlResult<QueryBody> {
        let mut left = self.parse_simple_query()?;
        while self.peek() == "intersect" {
            left = self.parse_set_operation(left, SetOperator::Intersect, Self::parse_simple_query)?;
        }
        Ok(left)
    }

    fn parse_set_operation(
        &mut self,
        left: QueryBody,
        operator: SetOperator,
        parse_right: fn(&mut Self) -> SqlResult<QueryBody>,
    ) -> SqlResult<QueryBody> {
        self.advance();
        self.add_level()?;
        let is_all = !self.accept("distinct") && self.accept("all");
        let right = Box::new(self.parse_nested(parse_right)?);
        Ok(QueryBody::SetOperation { operator, is_all, left: Box::new(left), right })
    }

    fn parse_simple_query(&mut self) -> SqlResult<QueryBody> {
        if self.accept("select") {
            self.parse_select().map(QueryBody::Select)
        } else if self.accept("values") {
            self.parse_list(|parser| parser.parse_parenthesized_list(Self::parse_column_expression))
                .map(QueryBody::Values)
        } else if self.accept("table") {
            let (first_index, name) = (self.index - 1, self.parse_object_name()?);
            self.record_reference(first_index, || Reference::Scan(name.clone()));
            self.count_reference(&name);
            Ok(Query::new_scan(name, Vec::new()).body)
        } else {
            self.parse_subquery().map(QueryBody::Nested)
        }
    }

    fn parse_select(&mut self) -> SqlResult<Box<Select>> {
        let mut select = Box::<Select>::default();
        if self.accept_all(&["distinct", "on"]) {
            select.distinct_on = self.parse_parenthesized_list(Self::parse_sort_expression)?;
        } else {
            select.is_distinct = !self.accept("all") && self.accept("distinct");
        }
        if !self.is_after_select_list() {
            select.items = self.parse_list(Self::parse_select_item)?;
        }
        self.refuse_keywords("SELECT ...", &["into"])?;
        select.from = self.parse_list_after(&["from"], Self::parse_table_ref)?;
        select.filter = self.parse_after(&["where"], Self::parse_expression)?;
        select.group_by = self.parse_after(&["group", "by"], Self::parse_group_by)?;
        select.having = self.parse_after(&["having"], Self::parse_expression)?;
        select.windows = self.parse_list_after(&["window"], |parser| {
            let name = parser.parse_identifier()?;
            parser.expect("as")?;
            Ok((name, parser.parse_window()?))
        })?;
        Ok(select)
    }

    /// Returns whether the next token can follow a select list. Any other word there is an alias, even a reserved one.
    fn is_after_select_list(&self) -> bool {
        matches!(
            self.peek(),
            "" | ";"
                | ")"
                | "as"
                | "into"
                | "from"
                | "where"
                | "group"
                | "having"
                | "window"
                | "order"
                | "limit"
                | "offset"
                | "fetch"
                | "for"
                | "union"
                | "intersect"
                | "except"
                | "on"
                | "returning"
                | "with"
        )
    }

    /// Accepts the `AS` of an alias, but not that of `AS OF time`.
    fn accept_alias_keyword(&mut self) -> bool {
        let is_as_of = self.peek_at(1) == "of" && !matches!(self.peek_at(2), "," | "from" | ")" | ";" | "");
        !is_as_of && self.accept("as")
    }

    pub(super) fn parse_select_item(&mut self) -> SqlResult<SelectItem> {
        let first_index = self.index;
        let mut item = self.parse_expression_and_alias()?;
        if let (Some(ranges), Expr::Wildcard(_)) = (&mut self.wildcard_ranges, &item.expression) {
            item.alias = Some(ranges.len().to_string());
            ranges.push(self.tokens[first_index].start as usize..self.tokens[self.index - 1].end as usize);
        }
        Ok(item)
    }

    fn parse_expression_and_alias(&mut self) -> SqlResult<SelectItem> {
        if self.accept("*") {
            return Ok(SelectItem { expression: Expr::Wildcard(None), alias: None });
        }
        let expression = self.parse_column_expression()?;
        // Dozens of keywords need `AS` in PostgreSQL. `of` does not, and `AS OF` has another meaning here.
        if self.peek_kind() == TokenKind::Word && !self.is_after_select_list() && self.peek() != "of" {
            self.record_omission(Reference::OmittedToken(" AS"));
        }
        let has_alias = self.accept_alias_keyword()
            || (matches!(self.peek_kind(), TokenKind::Word | TokenKind::QuotedIdentifier)
                && !self.is_after_select_list());
        Ok(SelectItem { expression, alias: if has_alias { Some(self.parse_label()?) } else { None } })
    }

    fn parse_alias(&mut self) -> SqlResult<Option<Alias>> {
        if !self.accept_alias_keyword() && !self.is_at_identifier() {
            return Ok(None);
        }
        if self.peek() == "(" || (self.peek_at(1) == "(" && !matches!(self.peek_at(3), "," | ")" | "")) {
            return Err(SqlError::unsupported("a column definition list"));
        }
        Ok(Some(Alias { name: self.parse_identifier()?, columns: self.parse_optional_columns()? }))
    }

    pub(super) fn parse_table_ref(&mut self) -> SqlResult<TableRef> {
        self.parse_nested(|parser| {
            let mut left = parser.parse_table_primary()?;
            while parser.is_at_join() {
                parser.add_level()?;
                left = parser.parse_join(left)?;
            }
            Ok(left)
        })
    }

    fn is_at_join(&self) -> bool {
        matches!(self.peek(), "join" | "inner" | "left" | "right" | "full" | "cross" | "natural")
    }

    fn parse_join(&mut self, left: TableRef) -> SqlResult<TableRef> {
        let is_cross = self.accept("cross");
        let is_natural = !is_cross && self.accept("natural");
        let operator = match self.peek() {
            "left" if !is_cross => JoinOperator::Left,
            "right" if !is_cross => JoinOperator::Right,
            "full" if !is_cross => JoinOperator::Full,
            _ => JoinOperator::Inner,
        };
        if operator == JoinOperator::Inner {
            self.accept("inner");
        } else {
            self.advance();
            self.accept("outer");
        }
        self.expect("join")?;
        let (right, condition) = if is_cross || is_natural {
            let condition = if is_cross { JoinCondition::Cross } else { JoinCondition::Natural };
            (self.parse_nested(Self::parse_table_primary)?, condition)
        } else {
            // The right side may itself be a join, as in `a JOIN b JOIN c ON x ON y`.
            (self.parse_table_ref()?, self.parse_join_condition()?)
        };
        Ok(TableRef::Join(Box::new(Join { operator, left, right, condition, alias: None })))
    }

    fn parse_join_condition(&mut self) -> SqlResult<JoinCondition> {
        if self.accept("using") {
            let columns = self.parse_parenthesized_list(Self::parse_identifier)?;
            let alias = self.accept_alias_keyword().then(|| self.parse_identifier()).transpose()?;
            return Ok(JoinCondition::Using { columns, alias });
        }
        self.expect("on")?;
        self.parse_expression().map(JoinCondition::On)
    }

    fn parse_table_primary(&mut self) -> SqlResult<TableRef> {
        let is_lateral = self.accept("lateral");
        if self.peek() == "(" {
            if self.is_at_query(1) {
                let (query, alias) = (self.parse_subquery()?, self.parse_alias()?);
                if alias.is_none() {
                    self.record_omission(Reference::OmittedAlias);
                }
                return Ok(TableRef::Derived { query, is_lateral, alias });
            }
            let TableRef::Join(mut join) = self.parse_parenthesized(Self::parse_table_ref)? else {
                return Err(SqlError::new(SqlState::SYNTAX_ERROR, "parentheses in FROM must hold a join or a query"));
            };
            join.alias = self.parse_alias()?.or(join.alias);
            return Ok(TableRef::Join(join));
        }
        if self.is_at(&["rows", "from"]) {
            return Err(SqlError::unsupported("ROWS FROM"));
        }
        let first_index = self.index;
        self.accept("only");
        let name = self.parse_object_name()?;
        if self.peek() == "(" {
            let call = self.parse_call(name.schema.as_deref(), name.name)?;
            let with_ordinality = self.accept_all(&["with", "ordinality"]);
            return Ok(TableRef::Function { call, with_ordinality, alias: self.parse_alias()? });
        }
        let alias = self.parse_alias()?;
        self.refuse_keywords("", &["tablesample"])?;
        self.count_reference(&name);
        let number = self.entry_count;
        self.entry_count += 1;
        self.record_reference(first_index, || Reference::Relation(name.clone(), alias.clone(), number));
        Ok(TableRef::Named { name, alias, number: EntryNumber(Some(number)) })
    }
}
