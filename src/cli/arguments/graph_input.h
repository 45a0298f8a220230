// The graph argument of train, predict and compare: a prepared dataset, or any input of prepare.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "dataset/prepare/prepare.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace halograph {

// Like JobFlags, it must not move once it has been added to a command.
class GraphInput {
 public:
  // If it `can_replace_pairs`, --pairs applies to a dataset too.
  explicit GraphInput(bool can_replace_pairs = false) : can_replace_pairs_(can_replace_pairs) {}

  // Adds the positional argument and the flags of prepare.
  void add_to_command(CLI::App& command);

  const std::string& get_location() const { return location_; }
  bool is_prepared() const;
  // Whether make_dataset derives a dataset from the prepared one.
  bool replaces_pairs() const;
  // Whether it is a local dataset without pairs, and no flag supplies any.
  bool lacks_pairs() const;
  const PrepareOptions& get_prepare_options() const { return prepare_options_; }

  // Throws kConflict if results in `output_directory` could replace or remove one of the input's files.
  void check_files_are_kept(const std::filesystem::path& output_directory) const;

  // Returns the absolute location of a dataset: the argument if it is one, and otherwise `scratch_directory`
  // after preparing the argument into it with `options`.
  std::string make_dataset(const std::filesystem::path& scratch_directory, PrepareOptions options) const;

  std::string make_dataset(const std::filesystem::path& scratch_directory) const {
    return make_dataset(scratch_directory, prepare_options_);
  }

  // The same for input files, with the rules of an earlier release if only those give `expected_checksum`,
  // which may be empty.
  // If it is known to have the current rules, the others are tried only for an input that is refused.
  std::string make_dataset(const std::filesystem::path& scratch_directory, const PrepareOptions& options,
                           std::string_view expected_checksum, bool has_current_rules = false) const;

 private:
  bool can_replace_pairs_;
  std::string location_;
  PrepareOptions prepare_options_;
  std::vector<CLI::Option*> prepare_flags_;
};

}  // namespace halograph
