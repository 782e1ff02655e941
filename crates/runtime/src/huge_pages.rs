//! Turns the fully used parts of the heap into huge pages.
//!
//! A random access to state that is far larger than the cache also misses the TLB, and in a virtual machine that page walk
//! takes longer than the access. Linux's own policy is unusable here: it gives a huge page to every range with a single
//! used page, so memory that the allocator has returned becomes resident again.
//!
//! **Invariant:** only [`HugePagePromoter`] creates huge pages, and it adds at most a sixteenth to the resident size of a
//! range. Linux only unmaps a returned part of a huge page, and frees it under memory pressure. So the promoter also splits
//! those of its pages that are no longer mapped whole.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::Duration;

use linux_raw_sys::general::{
    MADV_COLD, MADV_COLLAPSE, PAGE_IS_FILE, PAGE_IS_HUGE, PAGE_IS_PFNZERO, PAGE_IS_PRESENT, page_region, pm_scan_arg,
};

use crate::process::read_cpu_time;
use crate::thread;

const SETTINGS_DIRECTORY: &str = "/sys/kernel/mm/transparent_hugepage";
const HUGE_PAGE_BYTES: u64 = 2 << 20;
const MIN_RESIDENT_BYTES: u64 = HUGE_PAGE_BYTES / 17 * 16;
/// One scan examines this many resident small pages, which are 128 MiB.
const MAX_SCANNED_PAGE_COUNT: u64 = 32 << 10;
/// One round examines this many huge pages for returned parts, which are 8 GiB.
const MAX_CHECKED_PAGE_COUNT: usize = 4096;
const MAX_REGION_COUNT: usize = 2048;
/// Linux maps nothing above this address unless a process asks for it.
const END_ADDRESS: u64 = (1 << 47) - HUGE_PAGE_BYTES;
/// From `linux/prctl.h` of Linux 6.18.
const PR_THP_DISABLE_EXCEPT_ADVISED: libc::c_ulong = 1 << 1;
/// From `linux/fs.h` of Linux 6.7.
const PAGEMAP_SCAN: libc::Ioctl = libc::_IOWR::<pm_scan_arg>(b'f' as u32, 16);

const PROMOTION_INTERVAL: Duration = Duration::from_millis(500);
/// Promotion gets this part of the CPU time of the process. A huge page takes up to 5 ms, which only a busy process regains.
const BUDGET_DIVISOR: u32 = 20;
/// A process with a smaller budget for an interval is idle. A larger one is cut, so that a scan is not outdated.
const BUDGETS: std::ops::RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(50);

/// Starts a thread that promotes memory whenever the process is busy, or logs why it cannot.
pub fn start_promotion() {
    return_if_simulated!();
    let run_thread = || {
        let Err(error) = promote_periodically();
        tracing::info!(%error, "huge pages are unavailable, so large views need more CPU time");
    };
    thread::Builder::new().name("huge-pages".to_owned()).spawn(run_thread).ok();
}

fn promote_periodically() -> io::Result<std::convert::Infallible> {
    let (mut promoter, mut allowed_time) = (HugePagePromoter::new()?, Duration::ZERO);
    loop {
        let start_time = read_cpu_time();
        thread::sleep(PROMOTION_INTERVAL);
        let budget = read_cpu_time().saturating_sub(start_time) / BUDGET_DIVISOR;
        promoter.split_next_partial_pages()?;
        if budget < *BUDGETS.start() {
            continue;
        }
        // An overrun reduces the next budget, but an unused budget does not accumulate.
        allowed_time = allowed_time.min(thread::get_cpu_time()) + budget.min(*BUDGETS.end());
        let has_time = || thread::get_cpu_time() < allowed_time;
        if has_time() {
            promoter.promote_next_ranges(has_time)?;
        }
    }
}

/// Scans the memory of this process in a cycle.
#[derive(Debug)]
pub struct HugePagePromoter {
    page_map: File,
    next_address: u64,
    /// The huge pages that were whole at their last check.
    promoted_addresses: BTreeSet<u64>,
    next_checked_address: u64,
}

impl HugePagePromoter {
    /// Lets the process have the huge pages that it asks for. Fails if the kernel cannot limit them to those.
    pub fn new() -> io::Result<Self> {
        let read_setting = |name| std::fs::read_to_string(format!("{SETTINGS_DIRECTORY}/{name}"));
        let mode = read_setting("enabled")?;
        if mode.contains("[never]") || read_setting("hpage_pmd_size")?.trim().parse() != Ok(HUGE_PAGE_BYTES) {
            return Err(io::Error::other("transparent huge pages of 2 MiB are disabled"));
        }
        let mut promoter = Self {
            page_map: File::open("/proc/self/pagemap")?,
            next_address: 0,
            promoted_addresses: BTreeSet::new(),
            next_checked_address: 0,
        };
        promoter.scan_small_pages()?;
        promoter.next_address = 0;
        match disable_huge_pages(true, PR_THP_DISABLE_EXCEPT_ADVISED) {
            Err(_) if mode.contains("[madvise]") => disable_huge_pages(false, 0)?,
            result => result?,
        }
        Ok(promoter)
    }

    /// Promotes the almost fully resident ranges of the next scan while `has_time`, and returns their number. It blocks
    /// while the kernel copies them. Other threads wait for one copy if they touch its range or cause a page fault.
    pub fn promote_next_ranges(&mut self, has_time: impl Fn() -> bool) -> io::Result<usize> {
        let mut promoted_count = 0;
        for address in list_dense_ranges(&self.scan_small_pages()?) {
            if advise_range(address, MADV_COLLAPSE) {
                self.promoted_addresses.insert(address);
                promoted_count += 1;
            }
            if !has_time() {
                self.next_address = address + HUGE_PAGE_BYTES;
                break;
            }
        }
        Ok(promoted_count)
    }

    /// Frees the returned parts of the next huge pages, and returns the number of pages that had any.
    pub fn split_next_partial_pages(&mut self) -> io::Result<usize> {
        let addresses = self.promoted_addresses.range(self.next_checked_address..).take(MAX_CHECKED_PAGE_COUNT);
        let (addresses, mut split_count) = (Vec::from_iter(addresses.copied()), 0);
        self.next_checked_address = addresses.get(MAX_CHECKED_PAGE_COUNT - 1).map_or(0, |address| address + 1);
        for address in addresses {
            if self.scan_pages(address..address + HUGE_PAGE_BYTES, true, 1)?.0.is_empty() {
                // Linux splits a huge page that this advice finds partly mapped. The rest becomes the first to be swapped.
                advise_range(address, MADV_COLD);
                self.promoted_addresses.remove(&address);
                split_count += 1;
            }
        }
        Ok(split_count)
    }

    /// Returns the next address ranges of resident anonymous small pages, in ascending order.
    fn scan_small_pages(&mut self) -> io::Result<Vec<Range<u64>>> {
        let (ranges, end_address) = self.scan_pages(self.next_address..END_ADDRESS, false, MAX_REGION_COUNT)?;
        // A scan covers several ranges, and the next one starts with the range in which it has ended.
        self.next_address = end_address % END_ADDRESS / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        Ok(ranges)
    }

    /// Returns the first ranges of resident anonymous pages of one size within `addresses`, and where the scan has ended.
    fn scan_pages(
        &self,
        addresses: Range<u64>,
        is_huge: bool,
        max_range_count: usize,
    ) -> io::Result<(Vec<Range<u64>>, u64)> {
        let mut regions = vec![page_region { start: 0, end: 0, categories: 0 }; max_range_count];
        let excluded_categories = u64::from(PAGE_IS_FILE | PAGE_IS_PFNZERO | if is_huge { 0 } else { PAGE_IS_HUGE });
        let mut request = pm_scan_arg {
            size: size_of::<pm_scan_arg>() as u64,
            flags: 0,
            start: addresses.start,
            end: addresses.end,
            walk_end: 0,
            vec: regions.as_mut_ptr().expose_provenance() as u64,
            vec_len: regions.len() as u64,
            max_pages: MAX_SCANNED_PAGE_COUNT,
            category_inverted: excluded_categories,
            category_mask: excluded_categories | u64::from(PAGE_IS_PRESENT | PAGE_IS_HUGE),
            category_anyof_mask: 0,
            return_mask: PAGE_IS_PRESENT.into(),
        };
        // SAFETY: the kernel writes only to `request`, and to at most `vec_len` elements of `regions`.
        let region_count = unsafe { libc::ioctl(self.page_map.as_raw_fd(), PAGEMAP_SCAN, &raw mut request) };
        regions.truncate(usize::try_from(region_count).map_err(|_| io::Error::last_os_error())?);
        Ok((regions.iter().map(|region| region.start..region.end).collect(), request.walk_end))
    }
}

/// Gives `advice` for the range of the huge page at `address`, and returns whether Linux has followed it.
fn advise_range(address: u64, advice: u32) -> bool {
    assert!(matches!(advice, MADV_COLD | MADV_COLLAPSE), "the advice {advice} may change the contents");
    let start = std::ptr::without_provenance_mut(address as usize);
    // SAFETY: this advice changes no contents, and fails for a range that is no longer mapped.
    unsafe { libc::madvise(start, HUGE_PAGE_BYTES as usize, advice as libc::c_int) == 0 }
}

fn disable_huge_pages(is_disabled: bool, flags: libc::c_ulong) -> io::Result<()> {
    const UNUSED: libc::c_ulong = 0;
    // SAFETY: this operation takes no pointer.
    let result =
        unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, libc::c_ulong::from(is_disabled), flags, UNUSED, UNUSED) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Returns the addresses of the huge pages that the ascending `resident` ranges almost fill.
fn list_dense_ranges(resident: &[Range<u64>]) -> Vec<u64> {
    let parts = Vec::from_iter(resident.iter().flat_map(|range| {
        let starts = (range.start / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES..range.end).step_by(HUGE_PAGE_BYTES as usize);
        starts.map(|start| (start, range.end.min(start + HUGE_PAGE_BYTES) - range.start.max(start)))
    }));
    let pages = parts.chunk_by(|left, right| left.0 == right.0);
    pages
        .filter(|parts| parts.iter().map(|(_, size)| size).sum::<u64>() >= MIN_RESIDENT_BYTES)
        .map(|parts| parts[0].0)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_almost_fully_resident_ranges_are_promoted() {
        let resident_kib = [1024..4096 + 900, 4096 + 964..6144 + 1000, 6144 + 1200..8192 + 64];
        let resident = resident_kib.map(|range| range.start << 10..range.end << 10);
        assert_eq!(list_dense_ranges(&resident), [2 << 20, 4 << 20]);
    }
}
