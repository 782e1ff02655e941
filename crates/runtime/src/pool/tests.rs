use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Barrier};

use futures::executor::block_on as wait_for;
use futures::future::join_all;
use tidemark_repr::work::{charge_work, is_foreground};
use tokio::sync::{mpsc, oneshot};

use super::*;

fn start_pool(slot_count: usize, max_foreground_work: Work) -> &'static Pool {
    let background_priority = ThreadPriority::Normal;
    Pool::start(PoolConfig { slot_count, max_foreground_work, background_priority, ..PoolConfig::default() })
}

fn spawn_batched<T: Send + 'static>(pool: &'static Pool, future: impl Future<Output = T> + Send + 'static) -> Task<T> {
    Task::spawn(pool, TaskControl::new_batched(Priority::Foreground), future)
}

/// Each poll ends only when all have started, and all have to pass through one slot.
#[test]
fn long_polls_take_turns_in_one_slot() {
    const TASK_COUNT: usize = 8;
    let (pool, started_count) = (start_pool(1, Work::MAX), Arc::new(AtomicUsize::new(0)));
    let (computing_count, was_alone) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicBool::new(false)));
    let tasks = (0..TASK_COUNT).map(|_| {
        let (started_count, computing_count, was_alone) =
            (started_count.clone(), computing_count.clone(), was_alone.clone());
        spawn_batched(pool, async move {
            started_count.fetch_add(1, Ordering::SeqCst);
            while !was_alone.load(Ordering::SeqCst) {
                let have_all_started = started_count.load(Ordering::SeqCst) == TASK_COUNT;
                let others_at_start = computing_count.fetch_add(1, Ordering::SeqCst);
                std::thread::sleep(Duration::from_micros(200));
                let others_at_end = computing_count.fetch_sub(1, Ordering::SeqCst) - 1;
                was_alone.fetch_or(have_all_started && others_at_start + others_at_end == 0, Ordering::SeqCst);
                charge_work(QUOTA + 1);
            }
        })
    });
    wait_for(join_all(tasks));
    assert!(was_alone.load(Ordering::SeqCst));
}

/// The barrier opens only if all polls run at the same time.
#[test]
fn polls_that_charge_nothing_do_not_block_the_queue() {
    let (pool, barrier) = (start_pool(2, Work::MAX), Arc::new(Barrier::new(8)));
    let tasks = (0..8).map(|_| {
        let barrier = barrier.clone();
        spawn_batched(pool, async move { barrier.wait().is_leader() })
    });
    assert_eq!(wait_for(join_all(tasks)).into_iter().filter(|is_leader| *is_leader).count(), 1);
}

#[test]
fn no_wakeup_is_lost_between_tasks_that_wait_in_every_way() {
    let pool = start_pool(2, 3 * QUOTA);
    let (first_sender, mut receiver) = mpsc::channel::<u64>(1);
    let mut tasks = Vec::new();
    for index in 0..12 {
        let (sender, next_receiver) = mpsc::channel(1);
        let mut input = std::mem::replace(&mut receiver, next_receiver);
        let create_control = [TaskControl::new, TaskControl::new_batched][index % 2];
        tasks.push(Task::spawn(pool, create_control(Priority::ALL[index / 2 % 3]), async move {
            while let Some(value) = if index % 3 == 0 { block_on(input.recv()) } else { input.recv().await } {
                charge_work(value % 5 * QUOTA);
                sender.send(value + 1).await.unwrap();
            }
        }));
    }
    std::thread::spawn(move || (0..300).for_each(|value| first_sender.blocking_send(value).unwrap()));
    assert!(std::iter::from_fn(|| receiver.blocking_recv()).eq(12..312));
}

#[test]
fn a_long_poll_and_its_successor_run_in_the_background() {
    let control = TaskControl::new(Priority::Foreground);
    let own_control = control.clone();
    let task = Task::spawn(start_pool(1, 3 * QUOTA), control.clone(), async move {
        let mut observations = Vec::new();
        for _ in 0..2 {
            charge_work(2 * QUOTA);
            observations.push(is_foreground());
        }
        for priority in [Priority::Foreground, Priority::Foreground, Priority::Background] {
            own_control.set_priority(priority);
            tokio::task::yield_now().await;
            observations.push(is_foreground());
        }
        observations
    });
    assert_eq!(wait_for(task), [true, false, false, true, false]);
    assert!(control.get_used_work() >= 4 * QUOTA);
}

#[test]
fn a_long_step_of_a_batched_task_continues_before_the_background() {
    let pool = start_pool(1, QUOTA);
    let task = spawn_batched(pool, async {
        charge_work(2 * QUOTA);
        is_foreground()
    });
    assert!(!wait_for(task));
    assert_eq!(TaskControl::new_batched(Priority::Foreground).get_demoted_priority(), Priority::CatchUp);
    let get_thread_name = async { std::thread::current().name().map(String::from) };
    let task = Task::spawn(start_pool(1, QUOTA), TaskControl::new(Priority::CatchUp), get_thread_name);
    assert_eq!(wait_for(task).as_deref(), Some("pool-catch-up"));
}

#[test]
fn dropping_a_task_ends_its_endless_poll() {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let task = spawn_batched(start_pool(1, QUOTA), async move {
        sender.send(()).unwrap();
        loop {
            charge_work(1000);
        }
    });
    assert_eq!(receiver.blocking_recv(), Some(()));
    drop::<Task<()>>(task);
    assert_eq!(receiver.blocking_recv(), None);
}

#[test]
fn a_slice_ends_by_its_work() {
    let run_step = |step_count: &mut u64| {
        charge_work(SLICE_WORK / 10);
        *step_count += 1;
        true
    };
    assert_eq!(wait_for(run_slice(Priority::Foreground, 0, run_step)), 10);
}

#[tokio::test]
async fn a_task_uses_the_timers_of_its_spawner_and_outlives_a_detached_handle() {
    let (sender, receiver) = oneshot::channel();
    let send_later = async move {
        tokio::time::sleep(Duration::from_millis(1)).await;
        sender.send(7).unwrap();
    };
    spawn_task(TaskControl::new(Priority::Foreground), send_later).detach();
    assert_eq!(receiver.await, Ok(7));
}

#[test]
fn the_pool_recovers_after_the_system_has_refused_threads() {
    let pool = start_pool(1, QUOTA);
    // No address space has room for this.
    pool.stack_bytes.store(1 << 60, Ordering::Relaxed);
    let move_to_background = async {
        charge_work(2 * QUOTA);
        is_foreground()
    };
    assert!(!wait_for(Task::spawn(pool, TaskControl::new(Priority::Foreground), move_to_background)));
    let (sender, receiver) = std::sync::mpsc::channel();
    let _task = Task::spawn(pool, TaskControl::new(Priority::Foreground), async move { sender.send(is_foreground()) });
    pool.stack_bytes.store(worker::STACK_BYTES, Ordering::Relaxed);
    assert_eq!(receiver.recv_timeout(std::time::Duration::from_secs(20)), Ok(true));
}
