// What a process and its machine have spent so far.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <ctime>
#include <fstream>
#include <map>
#include <sstream>
#include <string>

namespace halograph {

enum Counter : size_t {
  kThreadSeconds,   // of the calling thread
  kProcessSeconds,  // of all threads
  kContextSwitches,
  // The rest is of the machine, or of the network namespace.
  kBusySeconds,
  kStolenSeconds,
  kSentSegments,
  kRetransmittedSegments,
  kCounterCount
};
using Counters = std::array<double, kCounterCount>;

inline double read_clock_seconds(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

inline std::map<std::string, double> read_tcp_counters() {
  std::ifstream file("/proc/net/snmp");
  std::map<std::string, double> counters;
  for (std::string names, values; std::getline(file, names) && std::getline(file, values);) {
    std::istringstream name_stream(names);
    std::istringstream value_stream(values);
    for (std::string name, value;
         names.starts_with("Tcp:") && name_stream >> name && value_stream >> value;) {
      counters[name] = name == "Tcp:" ? 0 : std::stod(value);
    }
  }
  return counters;
}

inline Counters read_counters() {
  Counters counters{};
  counters[kThreadSeconds] = read_clock_seconds(CLOCK_THREAD_CPUTIME_ID);
  counters[kProcessSeconds] = read_clock_seconds(CLOCK_PROCESS_CPUTIME_ID);
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  counters[kContextSwitches] = static_cast<double>(usage.ru_nvcsw + usage.ru_nivcsw);

  std::ifstream statistics("/proc/stat");
  std::string name;
  std::array<double, 8> ticks{};
  statistics >> name;
  for (double& tick_count : ticks) {
    statistics >> tick_count;
  }
  const auto [user, nice, system, idle, io_wait, interrupts, soft_interrupts, stolen] = ticks;
  const auto ticks_per_second = static_cast<double>(::sysconf(_SC_CLK_TCK));
  counters[kBusySeconds] = (user + nice + system + interrupts + soft_interrupts) / ticks_per_second;
  counters[kStolenSeconds] = stolen / ticks_per_second;

  std::map<std::string, double> tcp_counters = read_tcp_counters();
  counters[kSentSegments] = tcp_counters["OutSegs"];
  counters[kRetransmittedSegments] = tcp_counters["RetransSegs"];
  return counters;
}

}  // namespace halograph
