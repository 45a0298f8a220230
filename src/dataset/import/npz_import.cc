#include <fmt/ranges.h>

#include <map>
#include <regex>

#include "common/error.h"
#include "dataset/import/formats.h"
#include "dataset/import/npz_file.h"

namespace halograph {
namespace {

// The member's name in the NumPy layout, or an empty string. No other name from the archive becomes a path.
std::string get_output_name(const std::string& member) {
  static const std::regex kLayoutName(
      R"((edge_index|edge_weight|features|labels|(train|val|valid|validation|test)_(index|idx|mask))\.npy)"
      R"(|(node_ids|label_names)\.txt)");
  constexpr size_t kMaxNameBytes = 64;
  if (member == "x.npy" || member == "y.npy") {
    return member == "x.npy" ? "features.npy" : "labels.npy";
  }
  return member.size() <= kMaxNameBytes && std::regex_match(member, kLayoutName) ? member : "";
}

}  // namespace

void import_npz_file(const std::filesystem::path& path, ImportContext& context) {
  const NpzFile archive(path);
  std::map<std::string, std::string> members_by_output;
  for (const std::string& member : archive.list_members()) {
    const std::string output_name = get_output_name(member);
    if (output_name.empty()) {
      context.findings.other_names.push_back(member);
    } else if (const auto [entry, is_new] = members_by_output.emplace(output_name, member); !is_new) {
      throw_error(ErrorCode::kInvalidArgument, "{} has both {} and {}; keep one", path.native(),
                  entry->second, member);
    }
  }
  // extract_member reports a required member that is absent.
  for (const char* name : {"edge_index.npy", "features.npy"}) {
    members_by_output.emplace(name, name);
  }
  for (const auto& [output_name, member] : members_by_output) {
    archive.extract_member(member, output_name, context);
  }
  if (!context.findings.other_names.empty()) {
    context.findings.notes.push_back(
        fmt::format("{}: unused members: {}.", path.native(), fmt::join(context.findings.other_names, ", ")));
  }
}

}  // namespace halograph
