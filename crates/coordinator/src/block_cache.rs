//! Each thread's recently freed blocks, which it reuses before any other.
//!
//! mimalloc reuses a freed block only after the other free ones of its page. Among the state of thousands of
//! connections those are scattered, so most allocations missed the processor's caches.
//! See journal/decisions/cluster/request-cost.md.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

/// The alignment of a cached block, and the step between two size classes.
const STEP_BYTES: usize = 16;
/// The largest cached block has 2 kB.
const CLASS_COUNT: usize = 128;
/// The size of one class's blocks from which a thread caches no further one.
const MAX_LIST_BYTES: usize = 32 << 10;

/// A linked list of free blocks of one size class. Each block begins with the address of the next.
struct FreeList {
    head: Cell<*mut u8>,
    size_bytes: Cell<usize>,
}

struct BlockCache([FreeList; CLASS_COUNT]);

thread_local! {
    static CACHE: BlockCache =
        const { BlockCache([const { FreeList { head: Cell::new(null_mut()), size_bytes: Cell::new(0) } }; CLASS_COUNT]) };
}

#[derive(Clone, Copy)]
struct SizeClass(usize);

impl SizeClass {
    fn from_layout(layout: Layout) -> Option<Self> {
        let index = (layout.size() - 1) / STEP_BYTES;
        (index < CLASS_COUNT && layout.align() <= STEP_BYTES).then_some(Self(index))
    }

    fn get_layout(self) -> Layout {
        Layout::from_size_align((self.0 + 1) * STEP_BYTES, STEP_BYTES).expect("the alignment is a power of two")
    }
}

impl BlockCache {
    fn pop_block(&self, class: SizeClass) -> Option<*mut u8> {
        let list = &self.0[class.0];
        let block = Some(list.head.get()).filter(|block| !block.is_null())?;
        // SAFETY: `push_block` has written the address, and the list still owns the block.
        list.head.set(unsafe { block.cast::<*mut u8>().read() });
        list.size_bytes.update(|size_bytes| size_bytes - class.get_layout().size());
        Some(block)
    }

    /// Takes ownership of `block`, unless its list is full.
    ///
    /// # Safety
    ///
    /// `block` must be an unused block of mimalloc with the layout of `class`.
    unsafe fn push_block(&self, class: SizeClass, block: *mut u8) -> bool {
        let list = &self.0[class.0];
        let has_space = list.size_bytes.get() < MAX_LIST_BYTES;
        if has_space {
            // SAFETY: The size and the alignment of each class suffice for an address.
            unsafe { block.cast::<*mut u8>().write(list.head.replace(block)) };
            list.size_bytes.update(|size_bytes| size_bytes + class.get_layout().size());
        }
        has_space
    }
}

impl Drop for BlockCache {
    fn drop(&mut self) {
        for class in (0..CLASS_COUNT).map(SizeClass) {
            while let Some(block) = self.pop_block(class) {
                // SAFETY: `push_block` requires this layout.
                unsafe { MiMalloc.dealloc(block, class.get_layout()) }
            }
        }
    }
}

/// mimalloc behind the cache.
pub struct CachedMiMalloc;

// SAFETY: A block with a size class always has the layout of that class in mimalloc, which any thread may free.
unsafe impl GlobalAlloc for CachedMiMalloc {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        let block = class.and_then(|class| CACHE.try_with(|cache| cache.pop_block(class)).ok()?);
        // SAFETY: Neither size is zero.
        block.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, SizeClass::get_layout)) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `alloc` has returned `block` for `layout`.
        unsafe {
            let class = SizeClass::from_layout(layout);
            if !class.is_some_and(|class| CACHE.try_with(|cache| cache.push_block(class, block)) == Ok(true)) {
                MiMalloc.dealloc(block, class.map_or(layout, SizeClass::get_layout));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_layout(size_bytes: usize, alignment: usize) -> Layout {
        Layout::from_size_align(size_bytes, alignment).unwrap()
    }

    #[test]
    fn last_freed_block_is_reused_within_its_class_and_the_list_is_bounded() {
        let (layout, block_count) = (create_layout(49, 1), 2 * MAX_LIST_BYTES / 64);
        // SAFETY: Each block is freed once, with its layout.
        unsafe {
            let blocks = Vec::from_iter((0..block_count).map(|_| CachedMiMalloc.alloc(layout)));
            blocks.iter().for_each(|&block| CachedMiMalloc.dealloc(block, layout));
            assert_eq!(CACHE.with(|cache| cache.0[3].size_bytes.get()), MAX_LIST_BYTES);
            for (layout, is_reused) in [(48, 8, false), (65, 8, false), (64, 64, false), (64, 16, true)]
                .map(|(size_bytes, alignment, is_reused)| (create_layout(size_bytes, alignment), is_reused))
            {
                let block = CachedMiMalloc.alloc(layout);
                assert_eq!(block == blocks[block_count / 2 - 1], is_reused, "{layout:?}");
                CachedMiMalloc.dealloc(block, layout);
            }
        }
    }

    #[test]
    fn blocks_stay_aligned_and_disjoint_when_other_threads_free_and_resize_them() {
        let mut blocks: Vec<(usize, Layout)> = Vec::new();
        for thread_index in 0..4 {
            let replace_blocks = move || {
                // SAFETY: Each block is accessed within its layout, and is freed or resized once.
                unsafe {
                    let read_block = |(address, layout): (usize, Layout)| {
                        std::slice::from_raw_parts(address as *const u8, layout.size()).to_vec()
                    };
                    for (index, (address, layout)) in blocks.drain(..).enumerate() {
                        assert_eq!(read_block((address, layout)), vec![index as u8; layout.size()]);
                        let grown = create_layout(layout.size() + index % 40, layout.align());
                        let block = CachedMiMalloc.realloc(address as *mut u8, layout, grown.size());
                        assert_eq!(read_block((block as usize, layout)), vec![index as u8; layout.size()]);
                        CachedMiMalloc.dealloc(block, grown);
                    }
                    for index in (0..3000).filter(|_| thread_index < 3) {
                        let layout = create_layout(index + 1, 1 << ((index + thread_index) % 7));
                        let block = CachedMiMalloc.alloc_zeroed(layout);
                        assert!(block.addr().is_multiple_of(layout.align()));
                        assert_eq!(read_block((block as usize, layout)), vec![0; layout.size()]);
                        block.write_bytes(index as u8, layout.size());
                        blocks.push((block as usize, layout));
                    }
                }
                blocks
            };
            blocks = std::thread::spawn(replace_blocks).join().unwrap();
        }
    }
}
