#include "dataset/import/unused_input.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <regex>

#include "common/error.h"
#include "dataset/feature_names.h"
#include "dataset/npy.h"

namespace halograph {
namespace {

constexpr uint64_t kElementsPerScan = uint64_t{1} << 18;

// The first name with a part that matches `pattern`, or null.
const std::string* find_name(std::span<const std::string> names, const char* pattern) {
  const std::regex expression(pattern, std::regex::icase);
  const auto name =
      std::ranges::find_if(names, [&](auto& text) { return std::regex_search(text, expression); });
  return name == names.end() ? nullptr : &*name;
}

}  // namespace

bool is_data_file(const std::filesystem::path& path) {
  const std::string name = path.filename();
  return find_name({&name, 1}, R"(\.(csv|tsv|txt|mtx|np[yz]|jsonl?|parquet|pth?|pkl|pickle|h5|hdf5|mat|xlsx?)"
                               R"(|feather|dat|content)\b|^splits?$)") != nullptr;
}

void report_unused_names(const std::filesystem::path& input, ImportFindings& findings) {
  if (!findings.other_names.empty()) {
    const bool suggests_role =
        find_name(findings.other_names,
                  R"(^[xy]\b|feat|attr|emb|node|edge|label|class|target|weight|split|mask|train|val|test)") !=
        nullptr;
    findings.notes.push_back(fmt::format("{}{}: unused files or arrays: {}", suggests_role ? "warning: " : "",
                                         input.native(), fmt::join(findings.other_names, ", ")));
  }
}

void write_degree_features(std::span<const uint32_t> degrees, const std::filesystem::path& directory) {
  std::filesystem::remove(directory / "features.npy");
  NpyWriter<float> writer(directory / "features.npy");
  std::vector<float> features;
  for (uint64_t node = 0; node < degrees.size(); ++node) {
    features.insert(features.end(), {1, static_cast<float>(std::log1p(degrees[node]))});
    if (features.size() >= kElementsPerScan || node + 1 == degrees.size()) {
      writer.append_values(features);
      features.clear();
    }
  }
  writer.finish_file({degrees.size(), 2});
}

void write_default_features(uint64_t node_count, ImportContext& context) {
  if (context.has_output("features.npy")) {
    return;
  }
  if (!context.findings.text_column_description.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "the input has no numeric node features, but {}; convert the features to numbers, encode "
                "them with --categorical-columns, or pass "
                "--feature-columns none to use degrees instead",
                context.findings.text_column_description);
  }
  const std::string* name = find_name(context.findings.other_names,
                                      R"(^x\b|^(?!edge).{0,99}(feat|attr|embed|nodes?(\.|$)|content))");
  if (name != nullptr && !context.selects_features) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "the input has no recognized node features, but {:?} may hold them; name an array features, "
        "select a table or array with --features, or pass --feature-columns none to use degrees instead",
        *name);
  }
  const NpyReader edges(context.output_directory / "edge_index.npy");
  const uint64_t element_count = edges.get_row_count() * edges.get_column_count();
  std::vector<uint32_t> degrees(node_count);
  std::vector<int64_t> endpoints;
  for (uint64_t first = 0; first < element_count; first += kElementsPerScan) {
    endpoints.resize(std::min(kElementsPerScan, element_count - first));
    edges.read_elements(first, std::span(endpoints));
    for (const int64_t node : endpoints) {
      degrees[node] += degrees[node] < UINT32_MAX ? 1 : 0;
    }
  }
  write_degree_features(degrees, context.output_directory);
  context.findings.has_generated_features = true;
  // Beside a series, the model gets none.
  if (!context.has_series) {
    context.findings.notes.push_back(fmt::format(
        "{} input has no node features, so each node gets two: 1 and log(1 + degree).",
        context.selects_features || context.findings.other_names.empty() ? "The" : "warning: the"));
  }
}

}  // namespace halograph
