#include "dataset/import/endpoint_resolver.h"

#include <algorithm>

#include "dataset/import/fields.h"

namespace halograph {

void EndpointResolver::add_row(const Row& row, EndpointBatch& batch) const {
  constexpr size_t kMaxPendingRowCount = 256;
  for (const NodeKey& key : {parse_key(row, 0), parse_key(row, 1)}) {
    batch.pending_keys.push_back({key.integer});
    if (!key.text.empty()) {
      batch.pending_texts += key.text;
    }
    batch.pending_text_ends.push_back(batch.pending_texts.size());
  }
  batch.pending_line_numbers.push_back(row.line_number);
  if (batch.pending_line_numbers.size() == kMaxPendingRowCount) {
    resolve_pending_rows(batch);
  }
}

void EndpointResolver::find_nodes(std::span<const NodeKey> keys, std::span<InputNodeId> nodes) const {
  if (&nodes_[0].dictionary == &nodes_[1].dictionary) {
    return nodes_[0].dictionary.find_nodes(keys, nodes);
  }
  std::vector<NodeKey> endpoint_keys(keys.size() / 2);
  std::vector<InputNodeId> endpoint_nodes(endpoint_keys.size());
  for (const size_t endpoint : {0, 1}) {
    for (size_t row = 0; row < endpoint_keys.size(); ++row) {
      endpoint_keys[row] = keys[2 * row + endpoint];
    }
    nodes_[endpoint].dictionary.find_nodes(endpoint_keys, endpoint_nodes);
    for (size_t row = 0; row < endpoint_keys.size(); ++row) {
      nodes[2 * row + endpoint] = endpoint_nodes[row];
    }
  }
}

void EndpointResolver::resolve_pending_rows(EndpointBatch& batch) const {
  std::vector<NodeKey>& keys = batch.pending_keys;
  for (size_t index = 0, begin = 0; index < keys.size(); begin = batch.pending_text_ends[index++]) {
    keys[index].text = {batch.pending_texts.data() + begin, batch.pending_text_ends[index] - begin};
  }
  batch.nodes.resize(batch.nodes.size() + keys.size());
  const std::span nodes = std::span(batch.nodes).last(keys.size());
  find_nodes(keys, nodes);
  if (const size_t index = std::ranges::find(nodes, kUnknownNode) - nodes.begin(); index < nodes.size()) {
    const NodeKey& key = keys[index];
    table_.throw_line_error(
        batch.pending_line_numbers[index / 2],
        fmt::format("{} in column {} is an unknown node ID: it is not in {}",
                    quote_text(key.text.empty() ? std::to_string(key.integer) : std::string(key.text)),
                    table_.describe_column(columns_[index % 2]), nodes_[index % 2].source));
  }
  keys.clear();
  batch.pending_text_ends.clear();
  batch.pending_texts.clear();
  batch.pending_line_numbers.clear();
}

bool EndpointResolver::add_row_if_known(const Row& row, EndpointBatch& batch) const {
  const NodeKey source_key = parse_key(row, 0);
  const NodeKey destination_key = parse_key(row, 1);
  const std::optional<InputNodeId> source = nodes_[0].dictionary.find_node(source_key);
  const std::optional<InputNodeId> destination = nodes_[1].dictionary.find_node(destination_key);
  if (source && destination) {
    batch.nodes.insert(batch.nodes.end(), {*source, *destination});
  }
  return source && destination;
}

}  // namespace halograph
