#include "coordinator/policy/replica_index.h"

#include <algorithm>

namespace halograph {
namespace {

bool contains_equal_entry(const ReplicaIndex::Inventory& inventory, const proto::StoredJob& stored_job) {
  const auto entry = inventory.find(stored_job.job_id());
  return entry != inventory.end() && entry->second.SerializeAsString() == stored_job.SerializeAsString();
}

}  // namespace

bool spans_machines(const Holders& holders, size_t machine_count) {
  std::set<std::string_view> machines;
  for (auto holder = holders.begin(); holder != holders.end() && machines.size() < machine_count; ++holder) {
    machines.insert(holder->second);
  }
  return machines.size() >= machine_count;
}

std::vector<std::string> ReplicaIndex::update_inventory(const std::string& worker, const std::string& machine,
                                                        Inventory inventory) {
  std::vector<std::string> removed_job_ids;
  for (const auto& [job_id, stored_job] : get_inventory(worker)) {
    if (!inventory.contains(job_id)) {
      removed_job_ids.push_back(job_id);
    }
  }
  return apply_changes(worker, machine, std::move(inventory), std::move(removed_job_ids));
}

std::vector<std::string> ReplicaIndex::apply_changes(const std::string& worker, const std::string& machine,
                                                     Inventory changed_jobs,
                                                     std::vector<std::string> removed_job_ids) {
  Inventory& inventory = inventories_[worker];
  const auto remove_job = [&](const std::string& job_id) {
    if (const auto entry = inventory.extract(job_id)) {
      for (const FileKey& key : list_file_keys(entry.mapped())) {
        remove_holder(worker, key);
      }
    }
  };
  std::ranges::for_each(removed_job_ids, remove_job);
  std::vector<std::string> job_ids = std::move(removed_job_ids);
  for (const auto& [job_id, stored_job] : changed_jobs) {
    if (!contains_equal_entry(inventory, stored_job)) {
      remove_job(job_id);
      for (FileKey& key : list_file_keys(stored_job)) {
        holders_[std::move(key)][worker] = machine;
      }
      job_ids.push_back(job_id);
    }
  }
  inventory.merge(changed_jobs);
  if (inventory.empty()) {
    inventories_.erase(worker);
  }
  for (const std::string& job_id : job_ids) {
    update_released_pieces(worker, job_id);
  }
  return job_ids;
}

void ReplicaIndex::release_replica(const std::string& worker, const std::string& job_id,
                                   const proto::Piece& piece) {
  released_pieces_[{worker, job_id}].push_back(piece);
  remove_holder(worker, make_piece_key(job_id, piece));
}

const std::vector<proto::Piece>& ReplicaIndex::get_released_pieces(const std::string& worker,
                                                                   const std::string& job_id) const {
  static const std::vector<proto::Piece> no_pieces;
  const auto entry = released_pieces_.find({worker, job_id});
  return entry == released_pieces_.end() ? no_pieces : entry->second;
}

void ReplicaIndex::update_released_pieces(const std::string& worker, const std::string& job_id) {
  const auto released = released_pieces_.extract({worker, job_id});
  const Inventory& inventory = get_inventory(worker);
  if (!released || !inventory.contains(job_id)) {
    return;
  }
  const std::vector<FileKey> stored_keys = list_file_keys(inventory.at(job_id));
  for (const proto::Piece& piece : released.mapped()) {
    if (std::ranges::count(stored_keys, make_piece_key(job_id, piece)) > 0) {
      release_replica(worker, job_id, piece);
    }
  }
}

const ReplicaIndex::Inventory& ReplicaIndex::get_inventory(const std::string& worker) const {
  static const Inventory empty_inventory;
  const auto entry = inventories_.find(worker);
  return entry == inventories_.end() ? empty_inventory : entry->second;
}

const Holders& ReplicaIndex::get_piece_holders(const std::string& job_id, const proto::Piece& piece) const {
  return get_holders(make_piece_key(job_id, piece));
}

const Holders& ReplicaIndex::get_manifest_holders(const proto::Manifest& manifest) const {
  return get_holders({manifest.job_id(), manifest.generation(), manifest.step(), "", ""});
}

const Holders& ReplicaIndex::get_job_holders(const std::string& job_id) const {
  return get_holders({job_id, 0, -1, "", ""});
}

ReplicaIndex::FileKey ReplicaIndex::make_piece_key(const std::string& job_id, const proto::Piece& piece) {
  return {job_id, piece.generation(), piece.step(), piece.name(), piece.checksum()};
}

std::vector<ReplicaIndex::FileKey> ReplicaIndex::list_file_keys(const proto::StoredJob& stored_job) {
  const std::string& job_id = stored_job.job_id();
  std::vector<FileKey> keys = {{job_id, 0, -1, "", ""}};
  if (stored_job.manifest_step() >= 0) {
    keys.emplace_back(job_id, stored_job.manifest_generation(), stored_job.manifest_step(), "", "");
  }
  for (const proto::Piece& piece : stored_job.pieces()) {
    keys.push_back(make_piece_key(job_id, piece));
  }
  return keys;
}

const Holders& ReplicaIndex::get_holders(const FileKey& key) const {
  static const Holders no_holders;
  const auto entry = holders_.find(key);
  return entry == holders_.end() ? no_holders : entry->second;
}

void ReplicaIndex::remove_holder(const std::string& worker, const FileKey& key) {
  const auto entry = holders_.try_emplace(key).first;
  entry->second.erase(worker);
  if (entry->second.empty()) {
    holders_.erase(entry);
  }
}

}  // namespace halograph
