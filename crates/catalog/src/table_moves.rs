//! The move of a table to a new generation, while it is read and written.
//!
//! One ingest worker copies the rows and then the changes. Once it is nearly current it freezes the table, copies the changes
//! through the cut of that freeze, and switches.
//!
//! # Invariant
//!
//! Both generations have the same rows at the switch:
//!
//! - Every write has a [`CatalogCondition::TableGeneration`], so no cut after a freeze commits one to the old generation.
//! - A freeze ends only with the switch or with the cancellation of its move.
//! - Each move has a generation of its own, so the late writes of a cancelled one reach no other.

use tidemark_repr::{NodeId, SqlError, SqlResult, SqlState, Timestamp, planted};

use crate::*;

/// A move in progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableMove {
    /// The generation that is being filled.
    pub target: TableGeneration,
    /// The ingest worker that copies the rows.
    pub copier: NodeId,
    /// The process of that worker. No other continues its work.
    pub incarnation: u64,
    /// The time of the copied snapshot. The table holds its later changes.
    pub started_at: Timestamp,
    /// The cut since which writes to the table wait.
    pub frozen_at: Option<Timestamp>,
}

impl TableMove {
    /// Returns false if a later `SET (PARTITIONS)` of its table `item` has asked for something else.
    pub fn is_needed_by(&self, item: &Item) -> bool {
        let count = (self.target.first_slot < FIRST_DEDICATED_SLOT).then_some(self.target.partition_count);
        item.as_table().is_some_and(|table| table.layout.requested_partition_count == count)
    }
}

/// The moves of one table since its last switch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveAttempts {
    /// The last one.
    pub latest: TableMove,
    /// When it was cancelled, unless it is in progress.
    pub cancelled_at: Option<Timestamp>,
    /// Their number.
    pub count: u32,
}

/// One step in the life of a generation of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveStep {
    /// Starts the move to it.
    Start(TableMove),
    /// Makes the writes to the table wait.
    Freeze,
    /// Makes it the current generation. The table must be frozen.
    Switch,
    /// Discards it before the switch.
    Cancel,
    /// Removes it, once it is the oldest of several.
    Retire,
}

impl Catalog {
    /// Returns the move of `table` that is in progress.
    pub fn get_table_move(&self, table: CollectionId) -> Option<&TableMove> {
        self.get_move_attempts(table)
            .filter(|attempts| attempts.cancelled_at.is_none())
            .map(|attempts| &attempts.latest)
    }

    /// Returns the moves of `table` since its last switch, if there were any.
    pub fn get_move_attempts(&self, table: CollectionId) -> Option<&MoveAttempts> {
        self.table_moves.get(&table)
    }

    /// Lists the moves in progress, each with its table.
    pub fn list_table_moves(&self) -> impl Iterator<Item = (CollectionId, &TableMove)> {
        self.table_moves.keys().filter_map(|table| Some((*table, self.get_table_move(*table)?)))
    }

    /// Returns whether `condition` fails only until the end of a freeze.
    pub fn is_frozen(&self, condition: &CatalogCondition) -> bool {
        let &CatalogCondition::TableGeneration { table, generation } = condition else { return false };
        self.get_table_move(table).is_some_and(|running| running.frozen_at.is_some() && running.target.id != generation)
            && !planted::is_active("write-to-frozen-table")
    }

    /// Returns whether `generation` is the current one of `table` or the target of its move, or there is no such table.
    pub fn is_written_generation(&self, table: CollectionId, generation: u32) -> bool {
        self.get_item(table).is_none_or(|item| item.get_partition(0).generation == generation)
            || self.get_table_move(table).is_some_and(|running| running.target.id == generation)
    }

    /// Applies [`CatalogOp::MoveTable`].
    pub(crate) fn apply_move_step(
        &mut self,
        id: CollectionId,
        generation: u32,
        step: MoveStep,
        timestamp: Timestamp,
    ) -> SqlResult<()> {
        let item = self.require_item(id)?;
        let attempts = self.get_move_attempts(id).copied();
        let running =
            attempts.filter(|attempts| attempts.cancelled_at.is_none() && attempts.latest.target.id == generation);
        let next = match (step, running) {
            (MoveStep::Start(latest), _) => {
                MoveAttempts { latest, cancelled_at: None, count: attempts.map_or(0, |attempts| attempts.count) + 1 }
            }
            (MoveStep::Freeze, Some(running)) => {
                MoveAttempts { latest: TableMove { frozen_at: Some(timestamp), ..running.latest }, ..running }
            }
            (MoveStep::Cancel, Some(running)) => MoveAttempts { cancelled_at: Some(timestamp), ..running },
            (MoveStep::Switch, Some(running))
                if running.latest.frozen_at.is_some() && running.latest.is_needed_by(item) =>
            {
                self.table_moves.remove(&id);
                self.routing_version += 1;
                let target = TableGeneration { valid_from: timestamp + 1, ..running.latest.target };
                return self.alter_layout(id, timestamp, |table| switch_generation(table, target));
            }
            (MoveStep::Retire, _) => {
                return self.alter_layout(id, timestamp, |table| {
                    assert_ne!(table.get_generation().id, generation, "the current generation is retired");
                    table.layout.generations.retain(|other| other.id != generation)
                });
            }
            _ => {
                let message = format!("{step:?} does not apply to generation {generation} of table {}", item.name);
                return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
            }
        };
        self.table_moves.insert(id, next);
        Ok(())
    }

    fn alter_layout(
        &mut self,
        id: CollectionId,
        timestamp: Timestamp,
        change: impl FnOnce(&mut Table),
    ) -> SqlResult<()> {
        self.alter_item(id, timestamp, |item| {
            if let ItemKind::Table(table) = &mut item.kind {
                change(table);
            }
            Ok(())
        })
    }
}

fn switch_generation(table: &mut Table, target: TableGeneration) {
    if table.layout.generations.is_empty() {
        let original = table.get_generation();
        table.layout.original_partition_count = original.partition_count;
        table.layout.generations.push(original);
    }
    table.layout.generations.push(target);
    if target.first_slot < FIRST_DEDICATED_SLOT {
        table.partition_columns = table.get_hashed_columns().to_vec();
        table.partition_count = Some(target.partition_count);
    }
    table.layout.requested_partition_count.take_if(|count| Some(*count) == table.partition_count);
}

/// Applies `SET (PARTITIONS)` to the table `name`.
pub(crate) fn request_partition_count(table: &mut Table, name: &QualifiedName, count: Option<u32>) -> SqlResult<()> {
    if table.hidden_key.is_some() {
        let message = format!("cannot partition table {name}, because it has no primary key");
        return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message).with_hint("Add a primary key first."));
    }
    table.layout.requested_partition_count = count.filter(|_| count != table.partition_count);
    Ok(())
}
