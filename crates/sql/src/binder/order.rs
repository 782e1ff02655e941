//! The order of rows.
//!
//! Plans compute multisets, but PostgreSQL's executor passes rows on in order, and queries rely on it. The binder
//! therefore describes the order of a node by columns, and each consumer of an order sorts by them: the final
//! result, `INSERT`, `LIMIT`, `DISTINCT ON`, windows and collecting aggregates. The columns that number the rows of
//! `VALUES`, table functions and `UNION ALL` are added when a consumer asks, so other queries pay nothing.
//!
//! Tables and materialized views have no order, and neither have the results of grouping and of `DISTINCT`.

use std::collections::BTreeMap;

use tidemark_catalog::{OrderOrigin, RowOrder};
use tidemark_expr::{ColumnOrder, Function, JoinKind, RelationExpr, ScalarExpr, WindowExpr};

use super::Binder;
use crate::logical::{ColumnId, ColumnSet, Node, Operator, Window, is_row_function};

/// Appends the columns of `order` that `columns` lacks, and replaces each identifier with its index in `columns`.
pub(super) fn convert_to_positions(order: &mut [ColumnOrder], columns: &mut Vec<ColumnId>) {
    for item in order {
        let position = columns.iter().position(|id| *id == item.column).unwrap_or(columns.len());
        if position == columns.len() {
            columns.push(item.column);
        }
        item.column = position;
    }
}

/// The columns that are copies of another column, as those of a select list often are.
struct Aliases(BTreeMap<ColumnId, ColumnId>);

impl Aliases {
    fn new(node: &Node) -> Self {
        let mut aliases = Self(BTreeMap::new());
        aliases.add_node(node);
        aliases
    }

    fn add_node(&mut self, node: &Node) {
        match node {
            Node::Unary { input, operator: Operator::Map(list) } => {
                self.add_node(input);
                // An outer join can make the copy of a free column NULL without its source.
                let input_columns = ColumnSet::from_iter(input.list_columns());
                for (id, value) in list {
                    if let Some(source) = value.as_column().filter(|source| input_columns.contains(source)) {
                        self.0.insert(*id, self.get_source(source));
                    }
                }
            }
            Node::Unary { input, .. } => self.add_node(input),
            Node::Join { left, right, .. } => {
                self.add_node(left);
                self.add_node(right);
            }
            // The union of grouping sets keeps the identifiers of its keys, but makes each NULL on its own.
            Node::Leaf { .. } | Node::Union { .. } | Node::Recursive(_) => {}
        }
    }

    fn get_source(&self, id: ColumnId) -> ColumnId {
        self.0.get(&id).copied().unwrap_or(id)
    }

    fn remove_repeated_columns(&self, order: &mut RowOrder) {
        let row_number = order.row_number_index.map(|index| order.columns[index]);
        let mut sources = ColumnSet::new();
        order.columns.retain(|item| sources.insert(self.get_source(item.column)));
        order.row_number_index = order.columns.iter().position(|item| Some(*item) == row_number);
    }
}

fn has_at_most_one_row(node: &Node) -> bool {
    node.find_key(&[]).is_some()
}

/// Returns the input of the maps, filters and table functions at the root of `node`.
fn find_expanded_input(node: &mut Node) -> &mut Node {
    let is_expansion = match node {
        Node::Unary { operator, .. } => {
            matches!(operator, Operator::Map(_) | Operator::Filter(_) | Operator::FlatMap { .. })
        }
        Node::Join { kind: JoinKind::Inner, right, .. } => right.is_correlated() && is_row_function(right),
        _ => false,
    };
    if is_expansion { find_expanded_input(node.list_inputs_mut().swap_remove(0)) } else { node }
}

/// Returns the columns of `node` that precede a column of `key` in their table. The hidden key of a table is random
/// and last, so ordering by these columns first makes equal tables give equal results.
fn list_columns_before_key(node: &Node, key: &[ColumnId]) -> Vec<ColumnId> {
    let mut preceding = ColumnSet::new();
    node.visit(&mut |node| {
        if let Node::Leaf { columns, .. } = node
            && let Some(key_index) = columns.iter().position(|id| key.contains(id))
        {
            preceding.extend(&columns[..key_index]);
        }
    });
    node.list_columns().into_iter().filter(|id| preceding.contains(id)).collect()
}

impl Binder<'_> {
    /// Returns the sort columns of a query: `order_by`, and among ties the order of its `input`.
    pub(super) fn complete_order(&mut self, input: &mut Node, order_by: &[ColumnOrder], has_limit: bool) -> RowOrder {
        let mut order = self.derive_order(input, has_limit && !order_by.is_empty());
        if order.origin == OrderOrigin::Incidental {
            order = RowOrder::default();
        }
        let Some(first) = order_by.first() else { return order };
        let aliases = Aliases::new(input);
        let is_sorted_again = order.columns.first().is_some_and(|inner| {
            aliases.get_source(inner.column) != aliases.get_source(first.column) || inner.descending != first.descending
        });
        // PostgreSQL's top-N sort does not keep ties in order, and further sort columns would rule out an index.
        if has_limit && is_sorted_again && order.origin == OrderOrigin::OrderBy {
            order = RowOrder::default();
        }
        order = RowOrder::new_produced(order_by.to_vec(), false).nest_order(order);
        aliases.remove_repeated_columns(&mut order);
        RowOrder { origin: OrderOrigin::OrderBy, ..order }
    }

    /// Like [`Self::complete_order`], for the root of a one-shot plan. The executor keeps the rows of a table
    /// function together and in order, so they need a sort only if its input has an order.
    pub(super) fn derive_result_order(
        &mut self,
        root: &mut Node,
        order_by: &[ColumnOrder],
        has_limit: bool,
    ) -> Vec<ColumnOrder> {
        if order_by.is_empty() && self.complete_order(find_expanded_input(root), &[], false).columns.is_empty() {
            return Vec::new();
        }
        self.complete_order(root, order_by, has_limit).columns
    }

    /// Returns the order of the rows of `node` for one value of its free columns, and adds the columns that it needs.
    pub(super) fn derive_order(&mut self, node: &mut Node, has_sort_keys: bool) -> RowOrder {
        let mut order = self.derive_node_order(node).restrict_for_consumer(has_sort_keys);
        if order.columns.len() > 1 {
            Aliases::new(node).remove_repeated_columns(&mut order);
        }
        order
    }

    /// Like [`Self::derive_order`], but also separates the rows that PostgreSQL leaves in an arbitrary order.
    pub(super) fn derive_total_order(&mut self, node: &mut Node) -> RowOrder {
        let mut order = self.derive_node_order(node);
        if !order.is_total {
            order.columns.extend(self.add_row_identity(node).into_iter().map(ColumnOrder::new_ascending));
        }
        order
    }

    /// Returns columns that separate all rows of `node`. They are short, because each row that a table function
    /// makes of a large document carries them.
    fn add_row_identity(&mut self, node: &mut Node) -> Vec<ColumnId> {
        let columns = node.list_columns();
        if let Some(mut key) = node.find_key(&columns) {
            let preceding = list_columns_before_key(node, &key);
            if !preceding.is_empty() {
                key.insert(0, self.add_abbreviated_key(node, preceding));
            }
            return key;
        }
        // Computed columns separate no further rows, and must not be evaluated unless the query reads them.
        if let Node::Unary { input, operator: Operator::Map(_) | Operator::Order(_) } = node {
            return self.add_row_identity(input);
        }
        let ordinal = self.allocate_column(true);
        *node = std::mem::replace(node, Node::new_unit())
            .apply(Operator::NumberCopies { columns: columns.clone(), ordinal });
        vec![self.add_abbreviated_key(node, columns), ordinal]
    }

    fn add_abbreviated_key(&mut self, node: &mut Node, columns: Vec<ColumnId>) -> ColumnId {
        let key = ScalarExpr::new_call(Function::AbbreviatedKey, columns.into_iter().map(ScalarExpr::Column).collect());
        let id = self.allocate_column(true);
        *node = std::mem::replace(node, Node::new_unit()).map(vec![(id, key)]);
        id
    }

    fn derive_node_order(&mut self, node: &mut Node) -> RowOrder {
        match node {
            Node::Leaf { plan, columns, .. } => match &mut **plan {
                RelationExpr::Values { rows, arity } if rows.len() > 1 => {
                    rows.iter_mut().zip(0i64..).for_each(|(row, index)| row.push(ScalarExpr::new_literal(index)));
                    *arity += 1;
                    RowOrder::new_numbered(self.append_column(columns))
                }
                _ => RowOrder::default(),
            },
            Node::Unary { input, operator } => self.derive_operator_order(input, operator),
            Node::Join { kind, left, right, .. } => self.derive_join_order(*kind, left, right),
            Node::Union { inputs, columns } => self.derive_union_order(inputs, columns),
            Node::Recursive(recursive) => {
                RowOrder::new_numbered(self.require_ordinal(&mut recursive.columns, recursive.working_columns.len()))
            }
        }
    }

    fn append_column(&mut self, columns: &mut Vec<ColumnId>) -> ColumnId {
        let id = self.allocate_column(true);
        columns.push(id);
        id
    }

    /// Returns the ordinality column that follows the first `value_count` of `columns`, and adds it if it is missing.
    fn require_ordinal(&mut self, columns: &mut Vec<ColumnId>, value_count: usize) -> ColumnId {
        columns.get(value_count).copied().unwrap_or_else(|| self.append_column(columns))
    }

    fn derive_operator_order(&mut self, input: &mut Node, operator: &mut Operator) -> RowOrder {
        match operator {
            Operator::Map(_) | Operator::Filter(_) | Operator::Barrier | Operator::NumberCopies { .. } => {
                self.derive_node_order(input)
            }
            Operator::Order(order) => order.clone(),
            Operator::FlatMap { function, columns, .. } => {
                let ordinal = self.require_ordinal(columns, function.get_arity());
                self.derive_total_order(input).append_ordinal(ordinal)
            }
            Operator::Window(window) => self.derive_window_order(input, window),
            // The order of a `TopK` is declared above it.
            Operator::TopK(_)
            | Operator::Reduce { .. }
            | Operator::Distinct(_)
            | Operator::Shared(_)
            | Operator::Negate
            | Operator::Threshold => RowOrder::default(),
        }
    }

    /// PostgreSQL sorts the input of a window by its partition key and its order, and leaves the rows so.
    fn derive_window_order(&mut self, input: &mut Node, window: &mut Window) -> RowOrder {
        let reads_positions = window.functions.iter().any(|(_, function)| function.follows_peer_order());
        if window.partition_key.is_empty() && window.order.is_empty() && !reads_positions {
            return self.derive_node_order(input);
        }
        let partition_key = window.partition_key.iter_mut().map(|key| (key, ColumnOrder::new_ascending(0)));
        let keys = partition_key.chain(window.order.iter_mut().map(|(key, direction)| (key, *direction)));
        let (mut columns, mut computed) = (Vec::new(), Vec::new());
        for (key, direction) in keys {
            let column = self.allocate_column(true);
            computed.push((column, key.clone()));
            // Key inference needs a plain column to keep its identifier.
            if key.as_column().is_none() {
                *key = ScalarExpr::Column(column);
            }
            columns.push(ColumnOrder { column, ..direction });
        }
        *input = std::mem::replace(input, Node::new_unit()).map(computed);
        let order = RowOrder::new_produced([&columns[..], &window.peer_order].concat(), false);
        if !reads_positions {
            return order;
        }
        // Rows that no sort column separates still leave in the order in which the functions saw them.
        let position = self.allocate_column(true);
        window.functions.push((position, WindowExpr::Position));
        order.nest_order(RowOrder { row_number_index: Some(0), is_total: false, ..RowOrder::new_numbered(position) })
    }

    fn derive_join_order(&mut self, kind: JoinKind, left: &mut Node, right: &mut Node) -> RowOrder {
        match kind {
            JoinKind::Full => return RowOrder::default(),
            JoinKind::Semi | JoinKind::Anti => return self.derive_node_order(left),
            JoinKind::Inner | JoinKind::Left => {}
        }
        let inner = self.derive_node_order(right);
        let has_inner_order = !inner.columns.is_empty() && !has_at_most_one_row(right);
        if has_inner_order && (right.is_correlated() || has_at_most_one_row(left)) {
            return self.derive_total_order(left).nest_order(inner);
        }
        let outer = self.derive_node_order(left);
        if !outer.columns.is_empty() && has_at_most_one_row(right) {
            return outer;
        }
        let origin = match (kind, outer.origin) {
            (JoinKind::Inner, OrderOrigin::Production) => OrderOrigin::Incidental,
            (_, origin) => origin,
        };
        let order = if has_inner_order { outer.nest_order(inner) } else { outer };
        RowOrder { is_total: false, origin, ..order }
    }

    /// Orders by the index of the input, and then by the order of each input. Rows of different inputs are never
    /// compared beyond the index, so the inputs share the sort columns that have the same direction.
    fn derive_union_order(&mut self, inputs: &mut [(Node, Vec<ColumnId>)], columns: &mut Vec<ColumnId>) -> RowOrder {
        let mut order = vec![ColumnOrder::new_ascending(self.append_column(columns))];
        let mut input_keys = Vec::new();
        for ((input, _), index) in inputs.iter_mut().zip(0i64..) {
            let mut keys = vec![ScalarExpr::new_literal(index)];
            for item in self.complete_order(input, &[], false).columns {
                while order.get(keys.len()).is_some_and(|shared| ColumnOrder { column: item.column, ..*shared } != item)
                {
                    keys.push(ScalarExpr::new_null());
                }
                if keys.len() == order.len() {
                    order.push(ColumnOrder { column: self.append_column(columns), ..item });
                }
                keys.push(ScalarExpr::Column(item.column));
            }
            input_keys.push(keys);
        }
        for ((input, contributed), mut keys) in inputs.iter_mut().zip(input_keys) {
            keys.resize(order.len(), ScalarExpr::new_null());
            let added = keys.into_iter().map(|key| (self.append_column(contributed), key)).collect();
            *input = std::mem::replace(input, Node::new_unit()).map(added);
        }
        RowOrder::new_produced(order, false)
    }

    /// Declares the `order` of `leaf`, whose columns are positions in its plan, and names the sort columns that
    /// follow its visible ones.
    pub(super) fn declare_leaf_order(&mut self, mut leaf: Node, order: &RowOrder) -> Node {
        let mut order = order.clone();
        let Node::Leaf { columns, .. } = &mut leaf else { unreachable!("a view or WITH query is read by a leaf") };
        for item in &mut order.columns {
            item.column = self.require_ordinal(columns, item.column);
        }
        leaf.declare_order(order)
    }
}
