#include "worker/setup_log_service.h"

#include <map>
#include <mutex>

#include "common/scope_exit.h"
#include "net/connection_inbox.h"

namespace halograph {
namespace {

constexpr size_t kAnswerPartBytes = size_t{1} << 20;
constexpr std::chrono::milliseconds kCancellationPollInterval{20};

// A request begins with it, and continues with a flag for the calls of the set-up and with the blocks.
Bytes make_run_key(const std::string& job_id, Generation generation) {
  Bytes key;
  ByteWriter(key).write_sized(job_id);
  ByteWriter(key).write_value(generation);
  return key;
}

}  // namespace

class SetupLogServer::Handler final : public ConnectionHandler {
 public:
  Handler(Bytes run_key, const BlockStore& store)
      : run_key_(std::move(run_key)),
        block_count_(store.get_block_count()),
        store_(store.has_logs() ? &store : nullptr) {}

  void release_store() {
    const std::lock_guard lock(mutex_);
    store_ = nullptr;
  }

  void handle_message(const std::shared_ptr<Connection>& connection, Bytes request) override {
    const std::lock_guard lock(mutex_);
    if (store_ == nullptr || !request.starts_with(run_key_)) {
      connection->close_connection();
      return;
    }
    ByteReader reader(ByteView(request).substr(run_key_.size()), "request for set-up logs");
    const bool includes_calls = reader.read_varint() != 0;
    const std::vector<BlockId> blocks = reader.read_sized_vector<BlockId>();
    if (blocks.size() > block_count_ ||
        std::ranges::any_of(blocks, [&](BlockId block) { return block >= block_count_; })) {
      connection->close_connection();
      return;
    }
    const auto answer =
        std::make_shared<const Bytes>(store_->encode_logs(std::nullopt, blocks, includes_calls));
    for (size_t offset = 0; offset < answer->size(); offset += kAnswerPartBytes) {
      connection->send_message(SharedMessage{answer, ByteView(*answer).substr(offset, kAnswerPartBytes)});
    }
    connection->send_message(Bytes());
  }

  void handle_close(const std::shared_ptr<Connection>& /*connection*/, CloseReason /*reason*/) override {}

 private:
  const Bytes run_key_;
  const uint32_t block_count_;
  std::mutex mutex_;
  const BlockStore* store_;
};

SetupLogServer::SetupLogServer(Network& network, const proto::Assignment& assignment, const BlockStore& store)
    : network_(network),
      handler_(std::make_shared<Handler>(make_run_key(assignment.job_id(), assignment.generation()), store)) {
  network.set_service_handler(Service::kSetupLogs, handler_);
}

SetupLogServer::~SetupLogServer() {
  network_.set_service_handler(Service::kSetupLogs, nullptr);
  handler_->release_store();
}

std::vector<Bytes> fetch_setup_logs(Network& network, Runtime& runtime, const proto::Assignment& upcoming,
                                    const std::vector<BlockId>& blocks, Duration timeout,
                                    const std::atomic<bool>& is_cancelled) {
  std::mutex mutex;
  const std::unique_ptr<ConditionVariable> condition = runtime.make_condition_variable();
  bool has_event = false;
  const auto inbox = std::make_shared<ConnectionInbox>([&] {
    const std::lock_guard lock(mutex);
    has_event = true;
    condition->notify_all();
  });
  std::map<std::shared_ptr<Connection>, int> pending_indices;
  std::vector<std::shared_ptr<Connection>> connections;
  const ScopeExit close_connections([&] {
    inbox->close_inbox();
    std::ranges::for_each(connections, &Connection::close_connection);
  });
  for (int index = 0; index < upcoming.setup_log_addresses_size(); ++index) {
    Bytes request = make_run_key(upcoming.job_id(), upcoming.generation() - 1);
    ByteWriter(request).write_varint(index == 0 ? 1 : 0);
    ByteWriter(request).write_sized(blocks);
    connections.push_back(
        network.open_connection(upcoming.setup_log_addresses(index), Service::kSetupLogs, inbox));
    connections.back()->send_message(std::move(request));
    pending_indices[connections.back()] = index;
  }
  std::vector<Bytes> answers(connections.size());
  for (Instant deadline = runtime.get_time() + timeout; !pending_indices.empty();) {
    if (is_cancelled) {
      throw_error(ErrorCode::kAborted, "the request for set-up logs was cancelled");
    }
    const std::optional<ConnectionEvent> event = inbox->pop_event();
    if (!event) {
      if (runtime.get_time() >= deadline) {
        throw_error(ErrorCode::kUnavailable, "{} workers have not sent their set-up logs for {:g} s",
                    pending_indices.size(), convert_to_seconds(timeout));
      }
      std::unique_lock lock(mutex);
      condition->wait_until(lock, runtime.get_time() + kCancellationPollInterval,
                            [&] { return std::exchange(has_event, false); });
    } else if (const auto entry = pending_indices.find(event->connection); entry != pending_indices.end()) {
      if (event->close_reason) {
        throw_error(ErrorCode::kUnavailable, "the worker at {} has no set-up logs",
                    upcoming.setup_log_addresses(entry->second));
      }
      deadline = runtime.get_time() + timeout;
      answers[entry->second] += event->message;
      if (event->message.empty()) {
        pending_indices.erase(entry);
      }
    }
  }
  return answers;
}

}  // namespace halograph
