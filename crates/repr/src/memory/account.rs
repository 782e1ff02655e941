//! Accounts, and the list of those of one node.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicIsize, AtomicU32, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::MemoryPool;
use super::allocator::{
    AccountIndex, AccountScope, DEFAULT_ACCOUNT_INDEX, MAX_ACCOUNT_COUNT, add_to_balance, get_balance,
};
use crate::CollectionId;

/// A new account examines this many closed ones for reuse. With more than one, their queue shrinks as they empty.
const REUSE_ATTEMPT_COUNT: usize = 4;
const KIND_COUNT: AccountIndex = MemoryKind::ALL.len() as AccountIndex;

static PROCESS_NODE: NodeMemory = NodeMemory::new(DEFAULT_ACCOUNT_INDEX);
static NEXT_ACCOUNT_INDEX: AtomicU32 = AtomicU32::new(DEFAULT_ACCOUNT_INDEX + KIND_COUNT);

thread_local! {
    static CURRENT_NODE: Cell<&'static NodeMemory> = const { Cell::new(&PROCESS_NODE) };
}

/// What memory is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemoryKind {
    /// Messages, sessions, results and all else that is allocated outside the scope of an account.
    Buffer,
    /// The current rows of a table, a view or a copy, with their indexes.
    Collection,
    /// Recent versions and changes.
    History,
    /// Versions that only held snapshots and running scans can read.
    Hold,
    /// The state of a dataflow's operators.
    ViewState,
    /// Parsed statements and compiled plans.
    Plan,
    /// The index and the cached entries of a log.
    Log,
}

impl MemoryKind {
    /// Every kind.
    pub const ALL: [Self; 7] =
        [Self::Buffer, Self::Collection, Self::History, Self::Hold, Self::ViewState, Self::Plan, Self::Log];

    /// Returns the name in metrics and system relations.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Buffer => "buffer",
            Self::Collection => "collection",
            Self::History => "history",
            Self::Hold => "hold",
            Self::ViewState => "view_state",
            Self::Plan => "plan",
            Self::Log => "log",
        }
    }

    /// Charges this thread's allocations to the account of this kind that the whole node shares.
    #[inline]
    pub fn enter_shared_account(self) -> AccountScope<'static> {
        AccountScope::enter(NodeMemory::get_current().get_shared_index(self))
    }
}

/// The sum of a node's accounts with one kind and one collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryUsage {
    /// What the memory is used for.
    pub kind: MemoryKind,
    /// The collection that it belongs to, if any.
    pub collection: Option<CollectionId>,
    /// The size of the allocations, as the allocator has rounded them up.
    pub byte_count: u64,
}

#[derive(Debug)]
struct AccountList {
    owners: BTreeMap<AccountIndex, (MemoryKind, Option<CollectionId>)>,
    /// Accounts without a handle. Nothing charges them, so one whose balance is zero has no allocation left.
    closed_indexes: VecDeque<AccountIndex>,
}

impl AccountList {
    fn take_empty_index(&mut self) -> Option<AccountIndex> {
        for _ in 0..REUSE_ATTEMPT_COUNT {
            let index = self.closed_indexes.pop_front()?;
            if get_balance(index) == 0 {
                return Some(index);
            }
            self.closed_indexes.push_back(index);
        }
        None
    }
}

/// Returns the first of `count` consecutive indexes that were never used.
fn allocate_indexes(count: AccountIndex) -> AccountIndex {
    let index = NEXT_ACCOUNT_INDEX.fetch_add(count, Ordering::Relaxed);
    assert!((index + count) as usize <= MAX_ACCOUNT_COUNT, "the process has over {MAX_ACCOUNT_COUNT} memory accounts");
    index
}

/// The accounts of one node. A process has one, unless it simulates several nodes.
#[derive(Debug)]
pub struct NodeMemory {
    /// The first of the shared accounts, which are in the order of [`MemoryKind::ALL`].
    first_shared_index: AccountIndex,
    accounts: Mutex<AccountList>,
    pool: MemoryPool,
}

impl NodeMemory {
    const fn new(first_shared_index: AccountIndex) -> Self {
        let accounts = Mutex::new(AccountList { owners: BTreeMap::new(), closed_indexes: VecDeque::new() });
        Self { first_shared_index, accounts, pool: MemoryPool::new(first_shared_index == DEFAULT_ACCOUNT_INDEX) }
    }

    /// Creates the memory of another node in this process. It is never freed, because allocations can outlive a node.
    pub fn create() -> &'static Self {
        Box::leak(Box::new(Self::new(allocate_indexes(KIND_COUNT))))
    }

    /// Returns the node that this thread has entered, or else that of the process.
    #[inline]
    pub fn get_current() -> &'static Self {
        CURRENT_NODE.get()
    }

    /// Makes this the node of the thread's allocations, new accounts and reservations, until the scope is dropped.
    pub fn enter(&'static self) -> NodeScope {
        NodeScope { outer_node: CURRENT_NODE.replace(self), _buffers: MemoryKind::Buffer.enter_shared_account() }
    }

    /// Returns the pool that limits the node.
    #[inline]
    pub fn get_pool(&self) -> &MemoryPool {
        &self.pool
    }

    #[inline]
    fn get_shared_index(&self, kind: MemoryKind) -> AccountIndex {
        self.first_shared_index + kind as AccountIndex
    }

    /// Lists the owners that have memory, ordered by kind and collection.
    pub fn list_usage(&self) -> Vec<MemoryUsage> {
        let mut owners = Vec::from(MemoryKind::ALL.map(|kind| (self.get_shared_index(kind), (kind, None))));
        owners.extend(self.accounts.lock().owners.iter().map(|(index, owner)| (*index, *owner)));
        let mut balances = BTreeMap::<_, isize>::new();
        for (index, owner) in owners {
            *balances.entry(owner).or_default() += get_balance(index);
        }
        let used = balances.into_iter().filter(|(_, balance)| *balance > 0);
        used.map(|((kind, collection), balance)| MemoryUsage { kind, collection, byte_count: balance as u64 }).collect()
    }

    /// The list's own memory is not charged to the caller's account.
    fn update_accounts<T>(&self, update: impl FnOnce(&mut AccountList) -> T) -> T {
        let _scope = AccountScope::enter(self.get_shared_index(MemoryKind::Buffer));
        update(&mut self.accounts.lock())
    }
}

/// The result of [`NodeMemory::enter`].
#[must_use = "the node is current only while the scope exists"]
pub struct NodeScope {
    outer_node: &'static NodeMemory,
    _buffers: AccountScope<'static>,
}

impl Drop for NodeScope {
    fn drop(&mut self) {
        CURRENT_NODE.set(self.outer_node);
    }
}

/// The memory of one owner. Allocations that outlive the account stay listed under that owner.
#[derive(Debug)]
pub struct MemoryAccount {
    index: AccountIndex,
    node: &'static NodeMemory,
    /// The argument of the last [`MemoryAccount::set_adopted_bytes`].
    adopted_bytes: AtomicIsize,
}

impl MemoryAccount {
    /// Opens an empty account on the current node.
    pub fn new(kind: MemoryKind) -> Self {
        let node = NodeMemory::get_current();
        let index = node.update_accounts(|accounts| {
            let index = accounts.take_empty_index().unwrap_or_else(|| allocate_indexes(1));
            accounts.owners.insert(index, (kind, None));
            index
        });
        Self { index, node, adopted_bytes: AtomicIsize::new(0) }
    }

    /// Lists the account under `collection`.
    pub fn set_collection(&self, collection: CollectionId) {
        self.node.accounts.lock().owners.entry(self.index).and_modify(|owner| owner.1 = Some(collection));
    }

    /// Charges this thread's allocations to the account until the scope is dropped. A buffer that is resized keeps the
    /// account of its first allocation.
    #[inline]
    pub fn enter(&self) -> AccountScope<'_> {
        AccountScope::enter(self.index)
    }

    /// Calls `allocate` inside [`MemoryAccount::enter`].
    #[inline]
    pub fn charge_allocations<T>(&self, allocate: impl FnOnce() -> T) -> T {
        let _scope = self.enter();
        allocate()
    }

    /// Returns the size of the live allocations. It is exact unless another thread or an outer scope has entered the account.
    #[inline]
    pub fn get_bytes(&self) -> usize {
        get_balance(self.index).max(0).cast_unsigned()
    }

    /// Counts `byte_count` bytes of the node's buffers here instead, for an owner that keeps received messages without
    /// copying them. It replaces the previous number, and leaves the node's total unchanged.
    pub fn set_adopted_bytes(&self, byte_count: usize) {
        let byte_count = byte_count.cast_signed();
        let added_bytes = byte_count - self.adopted_bytes.swap(byte_count, Ordering::Relaxed);
        if added_bytes != 0 {
            add_to_balance(self.index, added_bytes);
            add_to_balance(self.node.get_shared_index(MemoryKind::Buffer), -added_bytes);
        }
    }
}

impl Drop for MemoryAccount {
    fn drop(&mut self) {
        self.set_adopted_bytes(0);
        self.node.update_accounts(|accounts| accounts.closed_indexes.push_back(self.index));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::memory::{MemoryReservation, measure_retained_bytes};

    fn sum_usage(node: &NodeMemory, kind: MemoryKind) -> u64 {
        node.list_usage().iter().filter(|usage| usage.kind == kind).map(|usage| usage.byte_count).sum()
    }

    proptest! {
        #[test]
        fn a_buffer_is_charged_to_its_first_account_wherever_it_is_resized_or_freed(
            steps in prop::collection::vec((0..8usize, 0..3usize, 0..18u32, any::<usize>()), 0..100),
        ) {
            let accounts = [(); 3].map(|()| MemoryAccount::new(MemoryKind::ViewState));
            let mut buffers = [const { (0, Vec::<u8>::new()) }; 8];
            for (buffer_index, account_index, bit_count, bits) in steps {
                let (owner, buffer) = &mut buffers[buffer_index];
                if buffer.capacity() == 0 {
                    *owner = account_index;
                }
                accounts[account_index].charge_allocations(|| {
                    buffer.resize(bits % (1 << bit_count), u8::MAX);
                    buffer.shrink_to_fit();
                });
                for (index, account) in accounts.iter().enumerate() {
                    let owned = buffers.iter().filter(|(owner, buffer)| *owner == index && !buffer.is_empty());
                    let requested_bytes: usize = owned.clone().map(|(_, buffer)| buffer.len()).sum();
                    let max_bytes = requested_bytes * 5 / 4 + 32 * owned.count();
                    prop_assert!((requested_bytes..=max_bytes).contains(&account.get_bytes()));
                }
            }
            std::thread::spawn(move || drop(buffers)).join().unwrap();
            prop_assert_eq!(accounts.each_ref().map(MemoryAccount::get_bytes), [0; 3]);
        }
    }

    #[test]
    fn a_closed_account_is_listed_until_it_is_empty_and_then_reused() {
        let node = NodeMemory::create();
        let _scope = node.enter();
        let account = MemoryAccount::new(MemoryKind::History);
        account.set_collection(CollectionId(7));
        let buffer = account.charge_allocations(|| std::hint::black_box(vec![1u8; 1020]));
        drop(account);
        for _ in 0..1000 {
            assert_eq!(MemoryAccount::new(MemoryKind::Plan).get_bytes(), 0);
        }
        let expected = MemoryUsage { kind: MemoryKind::History, collection: Some(CollectionId(7)), byte_count: 1024 };
        assert!(node.list_usage().contains(&expected));
        drop(buffer);
        assert_eq!((sum_usage(node, MemoryKind::History), node.accounts.lock().owners.len()), (0, 2));
    }

    #[test]
    fn nodes_of_one_process_share_no_account_and_no_limit() {
        let nodes = [NodeMemory::create(), NodeMemory::create()];
        nodes[0].get_pool().set_limit_bytes(0);
        let can_reserve = nodes.map(|node| {
            let _scope = node.enter();
            MemoryReservation::reserve_bytes(1 << 20).is_ok()
        });
        assert_eq!(can_reserve, [false, true]);
        let _node_scope = nodes[1].enter();
        let (_plan, plan_bytes) = measure_retained_bytes(|| {
            let _scope = MemoryKind::Plan.enter_shared_account();
            std::hint::black_box(vec![1u8; 1020])
        });
        assert_eq!((plan_bytes, nodes.map(|node| sum_usage(node, MemoryKind::Plan))), (1024, [0, 1024]));
    }

    #[test]
    fn adopted_bytes_leave_the_buffers_until_the_account_closes() {
        let node = NodeMemory::create();
        let scope = node.enter();
        let (_message, account) = (std::hint::black_box(vec![1u8; 5000]), MemoryAccount::new(MemoryKind::Log));
        drop(scope);
        let buffer_bytes = sum_usage(node, MemoryKind::Buffer);
        account.set_adopted_bytes(5000);
        account.set_adopted_bytes(3000);
        assert_eq!((sum_usage(node, MemoryKind::Buffer), account.get_bytes()), (buffer_bytes - 3000, 3000));
        drop(account);
        assert_eq!(sum_usage(node, MemoryKind::Log), 0);
    }
}
