// Logs the counters of the calling thread and of the machine at an event, for bench/phase_times.py.
#pragma once

#include <spdlog/spdlog.h>

#include <cstdint>
#include <ctime>
#include <fstream>
#include <string>
#include <string_view>

namespace halograph {

inline double read_clock_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

// The fields are the event, the step, the wall time, the CPU times of the thread and of the process, and the
// machine's idle, iowait and steal times in ticks of 10 ms.
inline void log_time_trace(std::string_view event, int64_t step) {
  std::ifstream file("/proc/stat");
  std::string name;
  uint64_t skipped = 0;
  uint64_t idle = 0;
  uint64_t iowait = 0;
  uint64_t steal = 0;
  file >> name >> skipped >> skipped >> skipped >> idle >> iowait >> skipped >> skipped >> steal;
  spdlog::info("trace {} {} {:.6f} {:.6f} {:.6f} {} {} {}", event, step, read_clock_seconds(CLOCK_REALTIME),
               read_clock_seconds(CLOCK_THREAD_CPUTIME_ID), read_clock_seconds(CLOCK_PROCESS_CPUTIME_ID),
               idle, iowait, steal);
}

}  // namespace halograph
