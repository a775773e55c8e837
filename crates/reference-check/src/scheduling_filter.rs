//! Keeps a command from changing the limits and the scheduling of another process, which Linux permits within one user.
//!
//! The filter cannot tell the node's threads from the command's own. So a call that names any process by its ID succeeds
//! without an effect, and a library that pins its threads keeps working.

use std::mem::offset_of;

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, c_long, seccomp_data, sock_filter, sock_fprog};

/// `IOPRIO_WHO_PROCESS` of ioprio_set(2).
const IO_PRIORITY_OF_PROCESS: u32 = 1;
/// `AUDIT_ARCH_AARCH64` or `AUDIT_ARCH_X86_64`. Another architecture's calls have other numbers, and pass.
const ARCHITECTURE: u32 = if cfg!(target_arch = "aarch64") { 0xc000_00b7 } else { 0xc000_003e };
const ALLOW: sock_filter = create_instruction(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0);
/// The error number 0 skips the call, which then returns 0.
const IGNORE: sock_filter = create_instruction(BPF_RET | BPF_K, libc::SECCOMP_RET_ERRNO, 0);

const fn create_instruction(code: u32, value: u32, skipped_count: usize) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: skipped_count as u8, k: value }
}

/// Returns instructions that run `body` only if each 32-bit word of `seccomp_data`, given by its offset, has its value.
fn compile_condition(words: &[(usize, u32)], body: Vec<sock_filter>) -> Vec<sock_filter> {
    words.iter().rev().fold(body, |body, &(offset, value)| {
        let load = create_instruction(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0);
        [vec![load, create_instruction(BPF_JMP | BPF_JEQ | BPF_K, value, body.len())], body].concat()
    })
}

/// Returns instructions that ignore the call `number`, unless its arguments equal one of `exceptions`.
fn compile_rule(number: c_long, exceptions: &[&[(usize, u32)]]) -> Vec<sock_filter> {
    let body = exceptions.iter().flat_map(|words| compile_condition(words, vec![ALLOW])).chain([IGNORE]);
    compile_condition(&[(offset_of!(seccomp_data, nr), number as u32)], body.collect())
}

pub struct SchedulingFilter(Vec<sock_filter>);

impl SchedulingFilter {
    pub fn new() -> Self {
        let [first, second, third] = [0, 1, 2].map(|index| offset_of!(seccomp_data, args) + 8 * index);
        let own_process: &[_] = &[(first, 0)];
        let rules = [
            // Without a new limit, the call only reads.
            compile_rule(libc::SYS_prlimit64, &[own_process, &[(third, 0), (third + 4, 0)]]),
            compile_rule(libc::SYS_setpriority, &[&[(first, libc::PRIO_PROCESS as _), (second, 0)]]),
            compile_rule(libc::SYS_ioprio_set, &[&[(first, IO_PRIORITY_OF_PROCESS), (second, 0)]]),
            compile_rule(libc::SYS_sched_setaffinity, &[own_process]),
            compile_rule(libc::SYS_sched_setattr, &[own_process]),
            compile_rule(libc::SYS_sched_setparam, &[own_process]),
            compile_rule(libc::SYS_sched_setscheduler, &[own_process]),
        ];
        Self(
            [compile_condition(&[(offset_of!(seccomp_data, arch), ARCHITECTURE)], rules.concat()), vec![ALLOW]]
                .concat(),
        )
    }

    /// Applies to the calling thread and its children, if the kernel has seccomp. It needs `no_new_privs`, and does not
    /// allocate.
    pub fn install_filter(&self) {
        let program = sock_fprog { len: self.0.len() as u16, filter: self.0.as_ptr().cast_mut() };
        // Before Linux 5.16, a filter would otherwise enable mitigations that slow a simulator down.
        let flags = libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        // SAFETY: `program` refers to `len` instructions, which the kernel only reads.
        unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program) };
    }
}
