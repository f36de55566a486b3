package io.roost.storage.store;

class InMemoryObjectStoreTest extends ObjectStoreContract {
  @Override
  ObjectStore createStore() {
    return new InMemoryObjectStore();
  }
}
