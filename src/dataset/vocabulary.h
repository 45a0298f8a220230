// The categories of one-hot encoded columns. A model's later input is encoded with those of its training
// graph.
#pragma once

#include <string>
#include <vector>

namespace halograph {

struct Vocabulary {
  // The column's name or, in a table without a header, its position from 1.
  std::string column;
  // In byte order. Each is one feature.
  std::vector<std::string> categories;
};

// Each list is in the order of the features.
struct Vocabularies {
  std::vector<Vocabulary> nodes;
  std::vector<Vocabulary> edges;

  bool is_empty() const { return nodes.empty() && edges.empty(); }
};

}  // namespace halograph
