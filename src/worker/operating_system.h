// What a worker process reads from, and asks of, the operating system.
#pragma once

#include <cstdint>
#include <string>

#include "control.pb.h"
#include "worker/thread_times.h"

namespace halograph {

std::string get_host_name();

// Every field but name, machine, address and incarnation.
proto::WorkerInfo describe_host();

// Sets core_count and core_set_id from the present CPU affinity and quota.
void describe_cores(proto::WorkerInfo& info);

// The largest resident size of this process since its start or the last release_process_memory.
uint64_t get_process_peak_memory_bytes();

// Returns the allocator's free memory to the system and restarts the measurement of the peak.
void release_process_memory();

// The totals of the calling thread, which becomes a compute thread as in compute_progress.h. It takes a few
// microseconds.
ThreadTimes read_thread_times();

// Raises the limit on open descriptors to its maximum, since a worker may connect to every other one.
void raise_descriptor_limit();

}  // namespace halograph
