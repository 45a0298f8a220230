// Refuses a model input that gives the labels away.
#pragma once

#include <span>
#include <string>

#include "dataset/input/feature_input.h"
#include "dataset/prepare/prepare.h"

namespace halograph {

// `subject` names the features or the weights, in the plural. Throws kInvalidArgument with `remedy` unless
// options.allows_label_copies, which makes it a warning in `findings`.
inline void report_label_copy(std::string_view subject, std::string_view remedy,
                              const PrepareOptions& options, ImportFindings& findings) {
  const std::string cause =
      fmt::format("{} are a copy or a code of the labels, so the metrics would be too high", subject);
  if (!options.allows_label_copies) {
    throw_error(ErrorCode::kInvalidArgument,
                "{}; {}, or pass --allow-label-copies if they are known where the labels are not", cause,
                remedy);
  }
  findings.notes.push_back("warning: " + cause);
  findings.has_label_copies = true;
}

// The same for a result of find_label_copies, if it is not empty.
inline void report_copied_columns(std::span<const uint32_t> columns, std::span<const std::string> names,
                                  bool are_edge_features, const PrepareOptions& options,
                                  ImportFindings& findings) {
  if (!columns.empty()) {
    report_label_copy(
        fmt::format("{}the feature columns {}", are_edge_features ? "of the edges, " : "",
                    describe_matrix_columns(columns, names)),
        are_edge_features || names.empty()
            ? "remove them"
            : "leave them out with --ignore-columns, select the features with --feature-columns",
        options, findings);
  }
}

}  // namespace halograph
