//! The shutdown of a runtime. It is a program of its own, because it replaces a function of the C library.
#![cfg(target_os = "linux")]

use std::sync::atomic::{AtomicUsize, Ordering};

use tidemark_runtime::task::Runtime;

thread_local!(static DETACH_COUNT: AtomicUsize = const { AtomicUsize::new(0) });

#[unsafe(no_mangle)]
extern "C" fn pthread_detach(_thread: usize) -> std::ffi::c_int {
    DETACH_COUNT.with(|count| count.fetch_add(1, Ordering::Relaxed));
    0
}

#[test]
fn a_dropped_runtime_stops_its_threads_and_detaches_none() {
    let (sender, stopped_threads) = std::sync::mpsc::sync_channel(4);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(4).on_thread_stop(move || sender.send(()).unwrap());
    drop(Runtime::start(&mut builder).unwrap());
    assert_eq!(DETACH_COUNT.with(|count| count.load(Ordering::Relaxed)), 0);
    assert_eq!(stopped_threads.iter().take(4).count(), 4);
}
