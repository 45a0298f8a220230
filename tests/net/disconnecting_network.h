// A Network whose connections break at regular intervals.
#pragma once

#include <atomic>

#include "net/network.h"

namespace halograph {

// Closes the connection instead of delivering every `period`-th message.
class DisconnectingHandler final : public ConnectionHandler {
 public:
  DisconnectingHandler(std::shared_ptr<ConnectionHandler> handler, std::atomic<int>& message_count,
                       int period)
      : handler_(std::move(handler)), message_count_(message_count), period_(period) {}

  void handle_message(const std::shared_ptr<Connection>& connection, Bytes message) override {
    if (++message_count_ % period_ == 0) {
      connection->close_connection();
    } else {
      handler_->handle_message(connection, std::move(message));
    }
  }
  void handle_close(const std::shared_ptr<Connection>& connection, CloseReason reason) override {
    handler_->handle_close(connection, reason);
  }

 private:
  std::shared_ptr<ConnectionHandler> handler_;
  std::atomic<int>& message_count_;
  int period_;
};

class DisconnectingNetwork final : public Network {
 public:
  DisconnectingNetwork(std::unique_ptr<Network> network, int period)
      : period_(period), network_(std::move(network)) {}

  int get_message_count() const { return message_count_; }
  int get_disconnect_count() const { return message_count_ / period_; }
  int get_opened_connection_count() const { return opened_connection_count_; }
  std::string get_address() const override { return network_->get_address(); }
  void set_service_handler(Service service, std::shared_ptr<ConnectionHandler> handler) override {
    network_->set_service_handler(service, handler ? wrap_handler(handler) : nullptr);
  }
  std::shared_ptr<Connection> open_connection(const std::string& address, Service service,
                                              std::shared_ptr<ConnectionHandler> handler) override {
    ++opened_connection_count_;
    return network_->open_connection(address, service, wrap_handler(handler));
  }

 private:
  std::shared_ptr<ConnectionHandler> wrap_handler(const std::shared_ptr<ConnectionHandler>& handler) {
    return std::make_shared<DisconnectingHandler>(handler, message_count_, period_);
  }

  int period_;
  std::atomic<int> message_count_ = 0;
  std::atomic<int> opened_connection_count_ = 0;
  std::unique_ptr<Network> network_;
};

}  // namespace halograph
