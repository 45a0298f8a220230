#include "dataset/import/endpoint_resolver.h"

#include <algorithm>

#include "dataset/import/fields.h"

namespace halograph {

void EndpointResolver::add_row(const Row& row, EndpointBatch& batch) const {
  constexpr size_t kMaxPendingRowCount = 256;
  for (const NodeKey& key :
       {dictionary_.parse_key(row, columns_[0]), dictionary_.parse_key(row, columns_[1])}) {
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

void EndpointResolver::resolve_pending_rows(EndpointBatch& batch) const {
  std::vector<NodeKey>& keys = batch.pending_keys;
  for (size_t index = 0, begin = 0; index < keys.size(); begin = batch.pending_text_ends[index++]) {
    keys[index].text = {batch.pending_texts.data() + begin, batch.pending_text_ends[index] - begin};
  }
  batch.nodes.resize(batch.nodes.size() + keys.size());
  const std::span nodes = std::span(batch.nodes).last(keys.size());
  dictionary_.find_nodes(keys, nodes);
  if (const size_t index = std::ranges::find(nodes, kUnknownNode) - nodes.begin(); index < nodes.size()) {
    const NodeKey& key = keys[index];
    table_.throw_line_error(
        batch.pending_line_numbers[index / 2],
        fmt::format("{} in column {} is an unknown node ID: it is not in {}",
                    quote_text(key.text.empty() ? std::to_string(key.integer) : std::string(key.text)),
                    table_.describe_column(columns_[index % 2]), node_source_));
  }
  keys.clear();
  batch.pending_text_ends.clear();
  batch.pending_texts.clear();
  batch.pending_line_numbers.clear();
}

bool EndpointResolver::add_row_if_known(const Row& row, EndpointBatch& batch) const {
  const NodeKey source_key = dictionary_.parse_key(row, columns_[0]);
  const NodeKey destination_key = dictionary_.parse_key(row, columns_[1]);
  const std::optional<InputNodeId> source = dictionary_.find_node(source_key);
  const std::optional<InputNodeId> destination = dictionary_.find_node(destination_key);
  if (source && destination) {
    batch.nodes.insert(batch.nodes.end(), {*source, *destination});
  }
  return source && destination;
}

}  // namespace halograph
