// Chooses machines that are unlikely to fail together.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace halograph {

// Several candidates may name one machine, as its workers do.
struct SpreadCandidate {
  std::string_view machine;
  std::string_view rack;  // WorkerInfo.rack
  // A lower rank is chosen first, even at the expense of the spread.
  int rank = 0;
  // Preferred among candidates of equal rank and spread, so that little data moves.
  bool is_holder = false;
  // Decides the remaining ties before the hash does. Lower is preferred.
  int tie_rank = 0;
  std::string_view worker;  // enters the hash
};

// Returns each candidate's zone index, for a selection of `range_count` machines.
std::vector<size_t> assign_zones(std::span<const SpreadCandidate> candidates, size_t range_count);

// Returns the indices of up to `machine_count` candidates on distinct machines, spread as evenly as their
// ranks allow over zones. Each rack is a zone. Machines without a rack are sorted by name, with numbers
// compared by value, and divided into `machine_count` zones of adjacent names, because adjacent names tend to
// share a rack.
//
// Candidates of every rank count in that division. To keep it stable while machines are down, pass those with
// the highest rank and drop them from the result. Ties are decided by rendezvous hashing with `seed`.
std::vector<size_t> select_spread_machines(std::span<const SpreadCandidate> candidates, size_t machine_count,
                                           uint64_t seed);

}  // namespace halograph
