// Turns a program on the whole graph into one on a partition.
#pragma once

#include <span>

#include "program/value_graph.h"

namespace halograph::program {

// Adds the values of `roots` to `result`, with the collectives that they need, and replaces them with their
// IDs there. Exchange points are numbered from 0 in the order of their first IDs. Independent fetches of
// equal width and different node types share a point.
//
// A source's value is exchanged as the built-in layers exchange it: before its activation and dropout. The
// reader computes the rest for its halo, with the current weights and masks.
void place_exchanges(const ValueGraph& graph, std::span<ValueId> roots, ValueGraph& result,
                     bool exchanges_every_layer = false);

}  // namespace halograph::program
