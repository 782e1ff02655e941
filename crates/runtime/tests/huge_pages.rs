//! The returned part of a promoted page is freed. It has a process of its own, because a promoter changes all of its memory.
#![cfg(target_os = "linux")]

use tidemark_runtime::huge_pages::HugePagePromoter;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Returns the number of huge pages that Linux has split, in all processes.
fn count_split_pages() -> u64 {
    let statistics = std::fs::read_to_string("/proc/vmstat").unwrap();
    statistics.lines().find_map(|line| line.strip_prefix("thp_split_page ")).unwrap().parse().unwrap()
}

#[test]
fn a_huge_page_is_split_once_a_part_of_it_is_returned() {
    let Ok(mut promoter) = HugePagePromoter::new() else { return println!("this kernel promotes no page") };
    let mut memory = vec![1_u8; 10 * HUGE_PAGE_BYTES];
    if promoter.promote_next_ranges(|| true).unwrap() < 9 {
        return println!("the machine has too few free huge pages");
    }
    assert_eq!(promoter.split_next_partial_pages().unwrap(), 0);
    let (first_offset, previous_count) = (memory.as_ptr().align_offset(HUGE_PAGE_BYTES), count_split_pages());
    for page in memory[first_offset..].chunks_exact_mut(HUGE_PAGE_BYTES).take(8) {
        // SAFETY: the range is inside `memory`, whose bytes may have any value.
        assert_eq!(unsafe { libc::madvise(page.as_mut_ptr().cast(), HUGE_PAGE_BYTES / 2, libc::MADV_DONTNEED) }, 0);
    }
    assert!(promoter.split_next_partial_pages().unwrap() >= 1);
    assert!(count_split_pages() > previous_count);
    assert_eq!(promoter.split_next_partial_pages().unwrap(), 0);
}
